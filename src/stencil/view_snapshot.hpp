// A worker's own cells as a superstep first saw them, in case it leaves its loop and must be shown
// them again on the way back in.
#pragma once

#include <deque>
#include <mutex>

#include "polder/stencil_core.hpp"
#include "stencil/grid.hpp"
#include "stencil/pages.hpp"

namespace polder::stencil {

class ViewSnapshot {
 public:
  // It copies nothing yet, since most supersteps only read, and do not leave.
  ViewSnapshot(const Grid& grid, std::span<const core::FieldSpec> fields,
               const core::RawSlice& cells);
  void copy(std::size_t field);  // before it changes. Any thread may call it
  void copy_all();
  std::vector<core::Bytes> describe();

  ViewSnapshot(const Grid& grid, std::span<const core::FieldSpec> fields, core::Bytes description);
  core::RawSlice slice() const;

 private:
  std::size_t bytes_of(std::size_t field) const;
  std::byte* make_room(std::size_t field);

  std::span<const core::FieldSpec> fields_;
  core::RawSlice cells_;
  Box3 window_;  // those, and the cells in their reach
  std::mutex mutex_;
  std::deque<Pages> pages_;
  std::vector<std::byte*> copies_ = std::vector<std::byte*>(fields_.size());
};

}  // namespace polder::stencil
