#pragma once

#include <array>

#include "core/region.hpp"
#include "core/water.hpp"

namespace flood {

// A step is taken in place, and often in parts. The part that goes first keeps the old values of
// those of its cells that another part will read, and that part borrows them.
class Seam {
 public:
  enum class Use { kKeep, kBorrow };

  static Index store_size(const Region& cells);

  Seam() = default;
  Seam(const Region& cells, float* store, Use use);

  bool crosses(Index row) const { return bounds_.contains_row(row); }
  bool is_borrowed() const { return use_ == Use::kBorrow; }

  // Call it before a step first reads these cells of a row and, if they are borrowed, again after
  // it last does. Returns those that are in the seam.
  std::array<Span, 2> move(const Water& water, Index row, Span columns) const;

 private:
  // Its store holds row after row, and in each row, plane after plane.
  struct Part {
    Window cells;
    float* store = nullptr;
  };

  Window bounds_;
  std::array<Part, 4> parts_;
  Use use_ = Use::kKeep;
};

}  // namespace flood
