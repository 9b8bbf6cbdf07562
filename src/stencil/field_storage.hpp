// The memory of a team's cells: a window on the grid, which moves and changes its size in place.
// A fresh page can cost a virtual machine 20 times as much as a copy into a used one.
#pragma once

#include <deque>

#include "polder/stencil_core.hpp"
#include "stencil/networks.hpp"
#include "stencil/pages.hpp"
#include "stencil/threads.hpp"

namespace polder::stencil {

class FieldStorage {
 public:
  // If the window `may_move`, memory is laid out with room for that.
  FieldStorage(const Grid& grid, std::span<const core::FieldSpec> fields, Networks& networks,
               bool may_move, Threads& threads)
      : grid_(grid), fields_(fields), networks_(networks), may_move_(may_move), threads_(threads) {}

  // Makes these the cells that it holds. Those that it held before keep their values in both
  // buffers.
  void hold(const Box3& cells);
  bool has_room_for(const Box3& cells) const;  // so that hold() moves none
  // Of the cells that are new to it. The program may read the job's arrays for that.
  void load_constants();
  const Box3& cells() const { return cells_; }
  Box3 window() const {
    return grown(cells_, grid_.travel(1), grid_.travel(1));
  }  // that may be read
  bool is_laid_out() const { return frame_.has_value(); }

  // A stepped field has two buffers. The step that is so many after the present reads `now` and
  // writes `next`.
  core::RawSlice slice(const Box3& box, Index steps_ahead = 0) const;
  void pass(Index steps);

  // Gives the other buffer the values that are so many steps after the present.
  void mirror(const Box3& box, Index steps_ahead = 0) const;
  bool is_mirrored(const Box3& box) const;

  std::span<const core::FieldSpec> fields() const { return fields_; }
  Networks& networks() const { return networks_; }
  std::size_t element_bytes(std::size_t field) const { return fields_[field].outside.size(); }

 private:
  // A cell's place depends only on the strides, so a window can slide along a row without end: it
  // only must not be wider than one.
  struct Frame {
    core::Addressing addressing;
    Index capacity = 0;  // elements of each buffer

    bool fits(const Box3& window) const;
    Index span_of(const Box3& window) const;  // in elements, from its first cell to its last
  };

  void for_each_stepped_row(const core::RawSlice& cells, auto visit) const;
  Frame frame_for(const Box3& window) const;
  void reframe(const Frame& frame, const Box3& kept);
  void fit_buffers(Index capacity);
  void release_far_from(const Box3& window);
  void set_outside(const Box3& box) const;

  Grid grid_;
  std::span<const core::FieldSpec> fields_;
  Networks& networks_;
  bool may_move_;
  Threads& threads_;
  Box3 cells_;
  std::vector<Box3> unloaded_;
  std::optional<Frame> frame_;
  std::deque<Pages> pages_;
  Index capacity_ = 0;                              // of each, in elements
  std::array<std::vector<std::byte*>, 2> buffers_;  // by field
  Index present_ = 0;
};

// Reading a page that was never written takes no memory, so ground that stays zero takes none.
void copy_if_different(const std::byte* from, std::byte* to, std::size_t bytes);

// Cuts a box across its outer dimensions into parts of about so many cells, or single rows.
std::vector<Box3> bands_of(const Box3& box, Index cells);

}  // namespace polder::stencil
