#pragma once

#include "core/by_cell.hpp"
#include "core/clock.hpp"
#include "core/ground.hpp"

namespace flood {

// All of a problem's pumps and culverts. Each end decides alone what enters there, and gives out
// what it hears has entered at the other. So no water is made or lost, however late it hears.
class Pipes {
 public:
  struct End {
    Index row = 0;
    Index column = 0;
    std::size_t node = 0;
    std::size_t pipe = 0;
    Index delay = 1;
    double crowd = 1;             // the ends in its cell
    bool is_beside_pump = false;  // which is one of them

    bool is_first() const { return node % 2 == 0; }
  };

  explicit Pipes(const Problem& problem);

  const ByCell<End>& ends() const { return ends_; }
  bool end_in(const Window& cells) const;

  // Changes the depths in `cells`, and adds to what has arrived. Sets the nodes in `box`.
  void convey(const Tick& tick, const GroundView& ground, const Nodes& nodes, const WaterView& old,
              const Forced& forced, const Window& cells, const Window& box) const;

 private:
  NodeState step_end(const End& end, const Tick& tick, NodeState state, float bed,
                     const WaterView& old, const Forced& forced) const;

  const Problem& problem_;
  ByCell<End> ends_;
};

}  // namespace flood
