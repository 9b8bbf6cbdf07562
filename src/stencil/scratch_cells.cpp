#include "stencil/scratch_cells.hpp"

#include <cstring>

namespace polder::stencil {
namespace {

constexpr Index kPaddingCells = 64;  // for vector loads, whatever the element's size
constexpr std::size_t kLineBytes = 64;

}  // namespace

void ScratchCells::for_each_row_of(std::size_t field, const Box3& box, auto visit) const {
  const std::size_t size = storage_.element_bytes(field);
  for_each_row(box, [&](const Point3& first) {
    visit(now_[field] + slice_.addressing.offset(first) * size,
          original_.now[field] + original_.addressing.offset(first) * size, box.extent(2) * size);
  });
}

ScratchCells::ScratchCells(const Grid& grid, const FieldStorage& storage,
                           const core::RawSlice& cells, std::byte filler, Index margin,
                           std::optional<Index> reach_of_fields)
    : grid_(grid),
      grid_of_fields_(grid.with_reach(reach_of_fields.value_or(grid.reach))),
      storage_(storage),
      filler_(filler),
      original_(cells),
      slice_(cells) {
  const auto with_margin = [&](const Box3& box, Index width) {
    const Point3 by = plus(grid.travel(1), {grid.first_axis == 0 ? width : 0, width, width});
    return grown(box, by, by);
  };
  const Box3 window = overlap(with_margin(cells.box, margin),
                              with_margin(hull(grid.limits(), cells.box), kUsualMargin));
  slice_.addressing = {window.begin, window.extent(1) * window.extent(2), window.extent(2)};
  const auto take_buffer = [&](std::size_t size) {
    std::size_t room = (window.size() + 2 * kPaddingCells) * size + kLineBytes;
    void* start = memory_.emplace_back(room, filler).data();
    return static_cast<std::byte*>(std::align(kLineBytes, 0, start, room)) + kPaddingCells * size;
  };
  for (std::size_t field = 0; field < storage.fields().size(); ++field) {
    const core::FieldKind kind = storage.fields()[field].kind;
    const std::size_t size = storage.element_bytes(field);
    now_.push_back(take_buffer(size));
    next_.push_back(kind == core::FieldKind::kStepped ? take_buffer(size) : now_.back());
  }
  slice_.purpose = core::RawSlice::Purpose::kStep;
  slice_.now = now_;
  slice_.next = next_;
  copy_cells();
}

void ScratchCells::copy_cells() {
  for (std::size_t field = 0; field < now_.size(); ++field) {
    const core::FieldKind kind = storage_.fields()[field].kind;
    const Point3 reach = (kind == core::FieldKind::kStepped ? grid_of_fields_ : grid_).travel(1);
    const Box3 reached = overlap(grown(slice_.box, reach, reach), storage_.window());
    const bool is_record = kind == core::FieldKind::kRecord;
    for_each_row_of(field, is_record ? slice_.box : reached,
                    [&](std::byte* copy, const std::byte* row, std::size_t bytes) {
                      std::memcpy(copy, row, bytes);
                      // A kernel may leave a struct's padding as it finds it.
                      std::memmove(next_[field] + (copy - now_[field]), row, bytes);
                    });
  }
}

void ScratchCells::narrow_to(const Box3& part) {
  const Box3 reached = grown(slice_.box, grid_.travel(1), grid_.travel(1));
  for (std::size_t field = 0; field < now_.size(); ++field) {
    for_each_row_of(field, reached, [&](std::byte* copy, auto, std::size_t bytes) {
      std::fill_n(copy, bytes, filler_);
    });
  }
  slice_.box = part;
  copy_cells();
}

std::vector<std::byte> ScratchCells::next_values() const {
  std::vector<std::byte> values;
  for (std::size_t field = 0; field < now_.size(); ++field) {
    for_each_row_of(field, slice_.box, [&](const std::byte* copy, auto, std::size_t bytes) {
      std::copy_n(next_[field] + (copy - now_[field]), bytes, std::back_inserter(values));
    });
  }
  return values;
}

void ScratchCells::hand_back_records() const {
  for (std::size_t field = 0; field < now_.size(); ++field) {
    if (storage_.fields()[field].kind != core::FieldKind::kRecord) continue;
    for_each_row_of(field, slice_.owned, copy_if_different);
  }
}

}  // namespace polder::stencil
