// A copy of some cells and of those in their reach, on which a kernel takes one step that leaves
// the storage as it is. What it sets in a network, the true step sets again.
#pragma once

#include "stencil/field_storage.hpp"

namespace polder::stencil {

class ScratchCells {
 public:
  static constexpr Index kUsualMargin = 4;

  // `cells` is a slice of the storage. Every byte beyond its reach is `filler`, for `margin` cells.
  // Stepped fields may have a shorter reach.
  ScratchCells(const Grid& grid, const FieldStorage& storage, const core::RawSlice& cells,
               std::byte filler = {}, Index margin = kUsualMargin,
               std::optional<Index> reach_of_fields = {});

  void narrow_to(const Box3& part);  // of `cells`, as if it had been made for those alone

  const core::RawSlice& slice() const { return slice_; }

  std::vector<std::byte> next_values() const;  // of the box, field after field
  void hand_back_records() const;              // which takes no memory if they stay zeros

 private:
  // Visits each row of `box` here and in the storage, with its length.
  void for_each_row_of(std::size_t field, const Box3& box, auto visit) const;

  void copy_cells();

  const Grid& grid_;
  Grid grid_of_fields_;
  const FieldStorage& storage_;
  std::byte filler_;
  core::RawSlice original_;
  core::RawSlice slice_;
  std::vector<std::vector<std::byte>> memory_;
  std::vector<std::byte*> now_;
  std::vector<std::byte*> next_;
};

}  // namespace polder::stencil
