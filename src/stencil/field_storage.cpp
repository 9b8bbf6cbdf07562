#include "stencil/field_storage.hpp"

#include <cstring>
#include <utility>

#include "stencil/periodic.hpp"

namespace polder::stencil {
namespace {

constexpr std::size_t kStaggerBytes = 576;  // nine lines of the cache
constexpr Index kAlignedCells = 16;
constexpr Index kPaddingCells = 64;  // for vector loads, whatever the element's size

// A window has room to move by one part in so many, before its rows must be laid out anew.
// Along the first axis it has more, since that takes only addresses.
constexpr Index kRoomShare = 12;

// They are also laid out anew once they take one part in so many more than they then would.
constexpr Index kWasteShare = 5;

// A cut may come back, so pages are kept for one part in so many before the window, and after it.
constexpr Index kKeptShare = 16;

// Strides of an odd number of lines keep a tile's rows out of each other's way in the cache.
Index odd_lines(Index cells) { return (ceiling_of(cells, kAlignedCells) | 1) * kAlignedCells; }

Point3 last_of(const Box3& box) { return minus(box.end, {1, 1, 1}); }

}  // namespace

void copy_if_different(const std::byte* from, std::byte* to, std::size_t bytes) {
  if (std::memcmp(from, to, bytes) != 0) std::memmove(to, from, bytes);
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

bool FieldStorage::Frame::fits(const Box3& window) const {
  return window.extent(2) <= addressing.row_stride &&
         window.extent(1) * addressing.row_stride <= addressing.plane_stride &&
         addressing.offset(window.begin) >= 0 && addressing.offset(last_of(window)) < capacity;
}

Index FieldStorage::Frame::span_of(const Box3& window) const {
  return window.empty() ? 0
                        : addressing.offset(last_of(window)) + 1 - addressing.offset(window.begin);
}

FieldStorage::Frame FieldStorage::frame_for(const Box3& window) const {
  const auto room = [&](std::size_t axis) {
    return may_move_ ? window.extent(axis) / (axis == grid_.first_axis ? 2 : kRoomShare) : 0;
  };
  core::Addressing at{window.begin};
  at.corner[grid_.first_axis] -= room(grid_.first_axis) / 2;
  at.row_stride = odd_lines(window.extent(2) + room(2));
  at.plane_stride = odd_lines(at.row_stride * (window.extent(1) + room(1)));
  return {at, at.plane_stride * (window.extent(0) + room(0))};
}

bool FieldStorage::has_room_for(const Box3& cells) const {
  const Box3 window = grown(cells, grid_.travel(1), grid_.travel(1));
  const Index snug = frame_for(window).span_of(window);
  return frame_ && frame_->fits(window) && frame_->span_of(window) <= snug + snug / kWasteShare;
}

void FieldStorage::hold(const Box3& cells) {
  const Box3 kept = overlap(cells, cells_);
  const Box3 window = grown(cells, grid_.travel(1), grid_.travel(1));  // beyond the grid too
  if (!has_room_for(cells)) reframe(frame_for(window), kept);
  release_far_from(window);
  cells_ = cells;
  networks_.hold(cells);
  const Box3 inside = overlap(window, grid_.limits());
  for (const Box3& box : difference({&window, 1}, {&inside, 1})) set_outside(box);
  for (Box3& box : unloaded_) box = overlap(box, kept);
  std::erase(unloaded_, Box3{});
  std::ranges::copy(difference({&cells, 1}, {&kept, 1}), std::back_inserter(unloaded_));
}

// Rows keep their order, so none is overwritten if those that move back go first to last, and the
// others last to first.
void FieldStorage::reframe(const Frame& frame, const Box3& kept) {
  fit_buffers(frame.capacity);
  std::vector<std::pair<Index, Index>> back;
  std::vector<std::pair<Index, Index>> forward;
  for_each_row(kept, [&](const Point3& first) {
    const Index from = frame_->addressing.offset(first);
    const Index to = frame.addressing.offset(first);
    (to < from ? back : forward).emplace_back(from, to);
  });
  back.insert(back.end(), forward.rbegin(), forward.rend());
  threads_.for_each(2 * fields_.size(), [&](std::size_t buffer) {
    const std::size_t field = buffer / 2;
    if (buffer % 2 == 1 && fields_[field].kind != core::FieldKind::kStepped) return;
    const std::size_t size = element_bytes(field);
    std::byte* cells = buffers_.at(buffer % 2)[field];
    for (const auto& [from, to] : back) {
      copy_if_different(cells + from * size, cells + to * size, kept.extent(2) * size);
    }
  });
  frame_ = frame;
}

// Buffers start at different places in a page, or the same cell of each would share a cache set.
void FieldStorage::fit_buffers(Index capacity) {
  if (!pages_.empty() && capacity <= capacity_) return;
  capacity_ = capacity;
  std::size_t number = 0;
  const auto take = [&](std::size_t field) {
    if (number == pages_.size()) pages_.emplace_back();
    const std::size_t start = number * kStaggerBytes + kPaddingCells * element_bytes(field);
    pages_[number].resize(start + (capacity + kPaddingCells) * element_bytes(field));
    return pages_[number++].data() + start;
  };
  buffers_ = {};
  for (std::size_t field = 0; field < fields_.size(); ++field) {
    buffers_[0].push_back(take(field));
    const bool is_stepped = fields_[field].kind == core::FieldKind::kStepped;
    buffers_[1].push_back(is_stepped ? take(field) : buffers_[0].back());
  }
}

void FieldStorage::release_far_from(const Box3& window) {
  const Index span = frame_->span_of(window);
  const Index first = window.empty() ? 0 : frame_->addressing.offset(window.begin);
  const Index begin = std::max<Index>(first - span / kKeptShare, 0);
  const Index end = std::min(first + span + span / kKeptShare, capacity_);
  auto pages = pages_.begin();
  for (std::size_t field = 0; field < fields_.size(); ++field) {
    const std::size_t size = element_bytes(field);
    const std::size_t count = fields_[field].kind == core::FieldKind::kStepped ? 2 : 1;
    for (const std::vector<std::byte*>& buffers : std::span(buffers_).first(count)) {
      pages++->keep_only(buffers[field] + begin * size, buffers[field] + end * size);
    }
  }
}

void FieldStorage::set_outside(const Box3& box) const {
  for (std::size_t field = 0; field < fields_.size(); ++field) {
    const std::vector<std::byte>& value = fields_[field].outside;
    std::vector<std::byte> row;
    for (Index column = 0; column < box.extent(2); ++column)
      row.insert(row.end(), value.begin(), value.end());
    for (const std::vector<std::byte*>& buffers : buffers_) {
      for_each_row(box, [&](const Point3& first) {
        copy_if_different(row.data(),
                          buffers[field] + frame_->addressing.offset(first) * value.size(),
                          row.size());
      });
    }
  }
}

void FieldStorage::load_constants() {
  for (const Box3& box : std::exchange(unloaded_, {})) {
    for (std::size_t field = 0; field < fields_.size(); ++field) {
      if (!fields_[field].load) continue;
      const std::span buffer(&buffers_[0][field], 1);
      for_each_original(grid_, {box, box, 0, frame_->addressing, buffer, buffer},
                        fields_[field].load);
    }
  }
}

core::RawSlice FieldStorage::slice(const Box3& box, Index steps_ahead) const {
  const Index now = (present_ + steps_ahead) % 2;
  return {.box = box,
          .owned = box,
          .addressing = frame_->addressing,
          .now = buffers_.at(now),
          .next = buffers_.at(1 - now),
          .networks = &networks_,
          .steps_ahead = steps_ahead};
}

void FieldStorage::pass(Index steps) {
  present_ = (present_ + steps) % 2;
  networks_.pass(steps);
}

// Visits the row in both buffers, with its length.
void FieldStorage::for_each_stepped_row(const core::RawSlice& cells, auto visit) const {
  const Box3& box = cells.box;
  for (std::size_t field = 0; field < fields_.size(); ++field) {
    if (fields_[field].kind != core::FieldKind::kStepped) continue;
    const std::size_t size = element_bytes(field);
    for_each_row(box, [&](const Point3& first) {
      const std::size_t at = cells.addressing.offset(first) * size;
      visit(cells.now[field] + at, cells.next[field] + at, box.extent(2) * size);
    });
  }
}

void FieldStorage::mirror(const Box3& box, Index steps_ahead) const {
  for_each_stepped_row(slice(box, steps_ahead), copy_if_different);
}

bool FieldStorage::is_mirrored(const Box3& box) const {
  bool is_same = true;
  for_each_stepped_row(slice(box),
                       [&](const std::byte* now, const std::byte* next, std::size_t bytes) {
                         is_same = is_same && std::memcmp(now, next, bytes) == 0;
                       });
  return is_same;
}

}  // namespace polder::stencil
