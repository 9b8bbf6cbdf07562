#pragma once

#include "program/interpreter.hpp"

namespace polder::sim {

std::vector<Point<3>> points_of(const Box<3>& box);

// Where each cell of a script's arrays lies in the interpreter's memory.
class Atlas {
 public:
  Atlas(const Shape& shape, const std::vector<ArrayPlan>& arrays);

  // `pod` picks the copy of a pod array.
  const Box<3>& bounds(std::size_t array, Pod pod) const { return layout(array, pod).bounds; }
  Cell cell(std::size_t array, Pod pod, const Point<3>& point) const;
  const Box<3>& tile(std::size_t array, Rank rank) const { return tiles_[index(rank)][array].box; }
  const std::vector<std::size_t>& cells_by_rank() const { return cells_by_rank_; }

  std::vector<Layout<3>> layouts(std::size_t array) const { return arrays_[array].layouts; }

  // The cells of that copy get new slots, after all that their new owners have had so far.
  void relayout(std::size_t array, Pod pod, const Layout<3>& layout);

 private:
  struct Tile {
    Box<3> box;
    std::size_t first_slot = 0;
  };

  Tile new_tile(std::size_t array, Rank rank);
  const Layout<3>& layout(std::size_t array, Pod pod) const;

  Shape shape_;
  std::vector<ArrayPlan> arrays_;
  std::vector<std::vector<Tile>> tiles_;  // by rank, then array
  std::vector<std::size_t> cells_by_rank_;
};

}  // namespace polder::sim
