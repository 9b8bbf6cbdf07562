// The stairs of two levees that are less than about a cell apart can meet, and then shut off the
// gate between them. So the cells along one straight way through the gate become its channel, and
// the levees go round those (journal/flood-weirs-and-breaches.md).
#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "core/problem.hpp"

namespace flood {

// The part of a weir or a gate between two banks.
struct Mouth {
  std::size_t levee = 0;
  const Crest* crest = nullptr;  // one of its own
  Segment line;
  double from = 0;  // shares of that line, which are infinite where it has no bank
  double to = 0;
  std::array<std::optional<Segment>, 2> walls;  // those banks that are levees
  double length = 0;                            // in cells
};

// Whether it has two walls, which may hold no unbroken chain of cells between them.
bool is_narrow(const Mouth& mouth);

// False for a stub, which has open ground beside it.
bool is_only_way(const Mouth& mouth, const Problem& problem);

class NarrowChannels {
 public:
  // Both must outlive it. No channel takes a cell in `kept` from behind a levee.
  NarrowChannels(const Problem& problem, std::span<const Window> kept)
      : problem_(problem), kept_(kept) {}

  // Whether it has found one. One of its faces will then have all of the mouth's length.
  bool plan(const Mouth& mouth);

  // Ends the life of all pointers to crests. Returns the cells that it has taken from behind walls.
  std::vector<Window> dig(std::vector<Levee>& levees) const;

 private:
  struct Step {
    Window cell;
    std::optional<std::size_t> wall;  // the levee behind which its centre lies
  };

  struct Channel {
    std::size_t levee = 0;
    Crest sill;
    std::vector<Step> steps;  // each shares a face with the next
  };

  std::optional<Channel> channel_at(const Mouth& mouth, double share) const;
  std::vector<Step> steps_along(const Mouth& mouth, const Segment& way,
                                std::span<const Window> cells) const;
  void go_round(const Channel& channel, const Step& step, std::vector<Crest>& wall) const;
  static void open_up(const Channel& channel, std::vector<Levee>& levees);

  const Problem& problem_;
  std::span<const Window> kept_;
  std::vector<Channel> planned_;
};

}  // namespace flood
