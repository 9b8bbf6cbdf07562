#include "stencil/canvas.hpp"

#include <sys/mman.h>

#include <cstring>
#include <new>
#include <ranges>

namespace polder::stencil {
namespace {

constexpr Index kLineBytes = 64;
constexpr Index kAlignedCells = 16;
constexpr Index kPaddingCells = 64;  // for vector loads, whatever the element's size
constexpr Index kCopiedTogether = 1 << 16;

// Strides of an odd number of lines keep a tile's rows out of each other's way in the cache.
Index odd_lines(Index cells) { return (ceiling_of(cells, kAlignedCells) | 1) * kAlignedCells; }

Point3 last_of(const Box3& box) { return minus(box.end, {1, 1, 1}); }

}  // namespace

void copy_if_different(const std::byte* from, std::byte* to, std::size_t bytes) {
  if (std::memcmp(from, to, bytes) != 0) std::memcpy(to, from, bytes);
}

std::vector<Box3> bands_of(const Box3& box, Index cells) {
  std::vector<Box3> bands;
  if (box.empty()) return bands;
  const Index rows = std::max<Index>(1, cells / box.extent(2));
  const Index planes = std::max<Index>(1, rows / box.extent(1));
  for (Index plane = box.begin[0]; plane < box.end[0]; plane += planes) {
    for (Index row = box.begin[1]; row < box.end[1]; row += rows) {
      bands.push_back(intersection(
          box, {{plane, row, box.begin[2]}, {plane + planes, row + rows, box.end[2]}}));
    }
  }
  return bands;
}

void Canvas::Unmap::operator()(std::byte* memory) const { ::munmap(memory, bytes); }

bool Canvas::Frame::fits(const Box3& window) const {
  return window.extent(2) <= addressing.row_stride &&
         window.extent(1) * addressing.row_stride <= addressing.plane_stride &&
         addressing.offset(window.begin) >= 0 && addressing.offset(last_of(window)) < capacity &&
         2 * window.size() >= first_size;  // or most of its memory would be wasted
}

// A kernel also reads the cells just beyond the grid.
Box3 Canvas::window_of(const Box3& cells) const {
  return grown(cells, grid_.travel(1), grid_.travel(1));
}

Canvas::Frame Canvas::frame_for(const Box3& window) const {
  const auto room = [&](std::size_t axis) { return may_move_ ? window.extent(axis) / 4 : 0; };
  Frame frame{.first_size = window.size()};
  core::Addressing& at = frame.addressing;
  at.corner = window.begin;
  at.corner[grid_.first_axis] -= room(grid_.first_axis);
  at.row_stride = odd_lines(window.extent(2) + room(2));
  at.plane_stride = odd_lines(
      at.row_stride * (window.extent(1) + (1 + static_cast<Index>(grid_.first_axis)) * room(1)));
  frame.capacity = at.plane_stride * (window.extent(0) + 2 * room(0));

  // Buffers start at different places in a page, or the same cell of each would share a cache set.
  constexpr Index kPageBytes = 4096;
  constexpr Index kStaggerBytes = 9 * kLineBytes;
  std::array<std::vector<Index>, 2> starts;
  Index bytes = 0;
  const auto take = [&](std::size_t field) {
    const auto size = static_cast<Index>(element_bytes(field));
    const Index start = bytes + kPaddingCells * size;
    bytes += ceiling_of((frame.capacity + 2 * kPaddingCells) * size, kPageBytes) * kPageBytes +
             kStaggerBytes;
    return start;
  };
  for (std::size_t field = 0; field < fields_.size(); ++field) {
    starts[0].push_back(take(field));
    const bool is_stepped = fields_[field].kind == core::FieldKind::kStepped;
    starts[1].push_back(is_stepped ? take(field) : starts[0].back());
  }
  bytes += kPageBytes;  // even with no fields
  void* memory = ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE,
                        MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) throw std::bad_alloc();
  ::madvise(memory, bytes, MADV_HUGEPAGE);  // each row of a tile is in another small page
  frame.memory = {static_cast<std::byte*>(memory), Unmap{static_cast<std::size_t>(bytes)}};
  for (const std::size_t side : {0, 1}) {
    for (const Index start : starts.at(side)) {
      frame.buffers.at(side).push_back(frame.memory.get() + start);
    }
  }
  return frame;
}

bool Canvas::hold(const Box3& cells) {
  const Box3 kept = overlap(cells, cells_);
  const Box3 window = window_of(cells);
  const bool stays = is_laid_out() && frame_.fits(window);
  if (!stays) {
    Frame frame = frame_for(window);
    const std::vector<Box3> bands = bands_of(kept, kCopiedTogether);
    threads_.for_each(bands.size(), [&](std::size_t band) { copy_into(frame, bands[band]); });
    frame_ = std::move(frame);
  }
  cells_ = cells;
  for (const Box3& box : difference({&window, 1}, {&grid_.bounds, 1})) set_outside(box);
  for (const Box3& box : difference({&cells, 1}, {&kept, 1})) load_constants(box);
  return stays;
}

void Canvas::copy_into(const Frame& frame, const Box3& box) const {
  for (std::size_t field = 0; field < fields_.size(); ++field) {
    const std::size_t size = element_bytes(field);
    for_each_row(box, [&](const Point3& first) {
      copy_if_different(frame_.buffers.at(present_)[field] + frame_.addressing.offset(first) * size,
                        frame.buffers.at(present_)[field] + frame.addressing.offset(first) * size,
                        box.extent(2) * size);
    });
  }
}

void Canvas::set_outside(const Box3& box) const {
  for (std::size_t field = 0; field < fields_.size(); ++field) {
    const std::vector<std::byte>& value = fields_[field].outside;
    for (const std::vector<std::byte*>& buffers : frame_.buffers) {
      for_each_point(box, [&](const Point3& point) {
        copy_if_different(value.data(),
                          buffers[field] + frame_.addressing.offset(point) * value.size(),
                          value.size());
      });
    }
  }
}

void Canvas::load_constants(const Box3& box) const {
  for (std::size_t field = 0; field < fields_.size(); ++field) {
    if (!fields_[field].load) continue;
    const std::span buffer(&frame_.buffers[0][field], 1);
    fields_[field].load({box, box, 0, frame_.addressing, buffer, buffer});
  }
}

core::RawSlice Canvas::slice(const Box3& box, Index steps_ahead) const {
  const Index now = (present_ + steps_ahead) % 2;
  return {box, box, 0, frame_.addressing, frame_.buffers.at(now), frame_.buffers.at(1 - now)};
}

// Visits the row in both buffers, with its length.
void Canvas::for_each_stepped_row(const Box3& box, auto visit) const {
  const core::RawSlice cells = slice(box);
  for (std::size_t field = 0; field < fields_.size(); ++field) {
    if (fields_[field].kind != core::FieldKind::kStepped) continue;
    const std::size_t size = element_bytes(field);
    for_each_row(box, [&](const Point3& first) {
      const std::size_t at = cells.addressing.offset(first) * size;
      visit(cells.now[field] + at, cells.next[field] + at, box.extent(2) * size);
    });
  }
}

void Canvas::mirror(const Box3& box) const { for_each_stepped_row(box, copy_if_different); }

bool Canvas::is_mirrored(const Box3& box) const {
  bool is_same = true;
  for_each_stepped_row(box, [&](const std::byte* now, const std::byte* next, std::size_t bytes) {
    is_same = is_same && std::memcmp(now, next, bytes) == 0;
  });
  return is_same;
}

}  // namespace polder::stencil
