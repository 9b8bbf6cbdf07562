// Two ways to spread over a HeightMap from one cell.
#pragma once

#include <queue>
#include <span>

#include "input/height_map.hpp"

namespace flood {

inline constexpr std::span<const Spot> kSides = std::span(kWays).first<4>();

// Which cells have been seen, of those up to some distance along the rows and columns from one.
class Marks {
 public:
  Marks(const Spot& middle, Index radius)
      : square_(middle.cell().grown(radius)), marks_(square_.size()) {}

  const Window& square() const { return square_; }
  bool has(const Spot& at) const { return is_inside(at) && marks_[place(at)]; }
  bool lacks(const Spot& at) const { return is_inside(at) && !marks_[place(at)]; }
  void add(const Spot& at) { marks_[place(at)] = true; }

 private:
  bool is_inside(const Spot& at) const { return square_.contains(at.row, at.column); }
  Index place(const Spot& at) const {
    return (at.row - square_.top) * square_.columns() + at.column - square_.left;
  }

  Window square_;
  std::vector<bool> marks_;
};

// The cells that can be reached from one, up to such a distance.
class Patch {
 public:
  // It ends early at the first cell for which `is_enough` holds.
  Patch(const Spot& from, Index radius, std::span<const Spot> ways, const auto& admits,
        const auto& is_enough)
      : marks_(from, radius), cells_{from} {
    marks_.add(from);
    for (std::size_t next = 0; next < cells_.size(); ++next) {
      const Spot cell = cells_[next];
      bounds_ = bounds_ | cell.cell();
      has_ended_early_ = is_enough(cell);
      if (has_ended_early_) return;
      for (const Spot& way : ways) {
        const Spot to = cell + way;
        if (!marks_.lacks(to) || !admits(to)) continue;
        marks_.add(to);
        cells_.push_back(to);
      }
    }
  }

  Patch(const Spot& from, Index radius, std::span<const Spot> ways, const auto& admits)
      : Patch(from, radius, ways, admits, [](const Spot&) { return false; }) {}

  bool has(const Spot& at) const { return marks_.has(at); }
  const std::vector<Spot>& cells() const { return cells_; }
  const Window& bounds() const { return bounds_; }
  bool has_ended_early() const { return has_ended_early_; }
  bool is_whole() const { return (bounds_.grown(1) & marks_.square()) == bounds_.grown(1); }

 private:
  Marks marks_;
  std::vector<Spot> cells_;
  Window bounds_;
  bool has_ended_early_ = false;
};

// The ground in the order in which rising water covers it, up to such a distance. It is explored
// only as far as it is asked for.
class Basin {
 public:
  struct Cell {
    Spot at;
    double bed = 0;
    double level = HUGE_VAL;  // from which the water gets there
  };

  Basin(HeightMap& map, const Spot& from, Index radius) : map_(map), marks_(from, radius) {
    reach(from);
  }

  // After the last one, the level is infinite.
  Cell operator[](std::size_t number) {
    while (cells_.size() <= number && !shore_.empty()) {
      const auto [bed, at] = shore_.top();
      shore_.pop();
      cells_.push_back({at, bed, cells_.empty() ? bed : std::max(bed, cells_.back().level)});
      for (const Spot& way : kSides) reach(at + way);
    }
    return number < cells_.size() ? cells_[number] : Cell{};
  }

 private:
  using Shore = std::pair<double, Spot>;

  void reach(const Spot& at) {
    if (!marks_.lacks(at) || !map_.is_ground(at)) return;
    marks_.add(at);
    shore_.emplace(map_[at], at);
  }

  HeightMap& map_;
  Marks marks_;
  std::priority_queue<Shore, std::vector<Shore>, std::greater<>> shore_;
  std::vector<Cell> cells_;
};

}  // namespace flood
