// What structures remember from step to step, and tell each other. Each node sits on a cell. What
// it says over a link travels a cell in each step, as all news on the grid does, so the ends of a
// structure may lie on any machines (journal/flood-structures.md).
#pragma once

#include <deque>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "core/window.hpp"

namespace flood {

struct Problem;

// What one end of a pipe tells the other.
struct Signal {
  // A link holds zeros at first. The culverts of earlier releases also have a kind 2, which is
  // plain.
  enum Kind : std::int32_t { kNone = 0, kPlain = 1, kWave = 3 };

  std::int64_t taken = 0;  // grains of depth that it has sent on since time 0
  float bed = 0;
  float depth = 0;
  std::int32_t kind = kNone;
  float flow = 0;  // m3/s that entered in that step. Of a wave, its cushion in m
};

// A plain value with no padding, which starts as zeros.
struct NodeState {
  Signal said;
  Signal heard;
  std::int64_t given = 0;  // grains that it has taken from the other end's
  double owed = 0;         // the part of a grain that is yet to enter
  // When a breach began. At a pump, the m3/s at which water that waits here had entered. At a
  // culvert, those of the last step, which are negative if they left.
  double since = 0;
  float flow = 0;          // m3/s that entered in the last step
  std::int32_t is_on = 0;  // a pump runs, or a breach has begun. At a culvert, the head around
};

// The nodes of a problem: both ends of each pipe's strands, and then, row by row, the cells in and
// around each breach that waits for a level, and those of each open edge that rivers may cross.
struct Wiring {
  struct Node {
    Index row = 0;
    Index column = 0;
  };

  struct Link {
    std::size_t from = 0;
    std::size_t to = 0;
    Index delay = 1;  // in steps
  };

  // A structure that has nodes.
  struct Part {
    std::string identity;  // its kind and cells, by which another run knows it
    std::size_t first_node = 0;
    std::size_t nodes = 0;
  };

  explicit Wiring(const Problem& problem);

  std::vector<Node> nodes;
  std::vector<Link> links;  // the nth leads to the nth node
  std::vector<Part> parts;
  std::vector<std::size_t> first_of_breach;  // its first node, if it has any
  std::vector<std::size_t> first_of_open_edge;
};

// A node's state, or a signal on its way to that node. A plain value with no padding.
struct NodeRecord {
  static constexpr Index kOwn = -1;

  std::size_t node = 0;
  Index age = kOwn;  // else the signal was `said` so many steps before the last
  NodeState state;
};

// How the step of a box gets at the nodes.
struct Nodes {
  std::function<NodeState(std::size_t node)> old;  // of those within the step's reach
  // Gets all that changes in the box, but for what is heard. Not set if it is stepped once more.
  std::function<void(std::size_t node, const NodeState& state)> set;
};

// All nodes and links in one process.
class Switchboard {
 public:
  explicit Switchboard(const Problem& problem);

  Nodes nodes();
  void end_step();

  std::vector<NodeRecord> records() const;
  void restore(std::span<const NodeRecord> records);

 private:
  std::vector<Wiring::Link> links_;
  std::vector<NodeState> old_;
  std::vector<NodeState> next_;
  std::vector<std::deque<Signal>> on_the_way_;  // by link and age
};

}  // namespace flood
