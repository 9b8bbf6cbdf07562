#include "worker/arrays/tile.hpp"

#include <utility>

#include "worker/parallel.hpp"

namespace polder::worker {
namespace {

// Updates in place leave the back buffer behind. Past this many boxes, it catches up.
constexpr std::size_t kMaxStaleBoxes = 256;

constexpr std::size_t kCellsFetchedAhead = 24;
constexpr std::size_t kRowsFetchedAhead = 12;

// After many small writes, it is cheaper to log the whole tile.
constexpr std::size_t kBytesWorthAnEntry = 256;

// From the last row to the first. A program most likely goes the other way, so it has left the last
// rows of its old box in the cache, and will want the first of its new one.
void for_each_span_backwards(const TileFormat& format, const Box3& box, const auto& visit) {
  for (Index plane = box.end[0]; !box.empty() && plane-- > box.begin[0];) {
    for (Index row = box.end[1]; row-- > box.begin[1];)
      visit(format.offset({plane, row, box.begin[2]}), box.extent(2) * format.element_bytes);
  }
}

}  // namespace

Tile::Tile(const TileFormat& format, core::Type type)
    : format_(format), type_(type), front_(format.bytes) {}

std::byte* Tile::open_view(core::ViewMode mode, std::span<const Box3> boxes) {
  if (mode == core::ViewMode::kRead) return front_.data();
  const bool in_place = mode == core::ViewMode::kUpdate;
  if (has_writable_view() && in_place != in_place_) {
    throw UsageError("update() cannot share a superstep with write() or overwrite()");
  }
  in_place_ = in_place;
  if (!has_writable_view()) {
    before_update_ = seen_.is_remembered ? std::optional(seen_.moment) : std::nullopt;
    back_is_committed_ = false;
  }
  release_back();
  if (in_place) {
    for (Past* const past : {&seen_, &pinned_}) log_update(*past, boxes);
  }
  if (in_place && !has_writable_view() && stale_.size() > kMaxStaleBoxes) refresh_back();

  Index cells = 0;
  for (const Box3& box : boxes) cells += box.size();
  std::vector<Box3> named_anew;
  if (may_have_strayed_ && back_ && !has_writable_view() && !std::ranges::equal(boxes, stale_))
    named_anew = difference(boxes, stale_);
  may_have_strayed_ |= std::ranges::find(boxes, format_.tile) == boxes.end();
  if (!dense_ && cells > format_.tile.size() / 2) expect_dense();
  if (!in_place && !back_) create_back();
  if (mode == core::ViewMode::kWrite) refresh_back();
  std::ranges::copy_if(boxes, std::back_inserter(written_), std::not_fn(&Box3::empty));
  if (mode == core::ViewMode::kOverwrite) refresh_back();
  look_for_stray_write(named_anew);  // last, so that it leaves the view's cells in the cache
  std::byte* const buffer = in_place ? front_.data() : back_->data();
  if (Poison::works()) poison_margins(boxes);
  return buffer;
}

// Before and after each row. A read view may be using the front's halo.
void Tile::poison_margins(std::span<const Box3> boxes) const {
  constexpr std::uint64_t kPaddingBytes = 64;
  const SparseMemory& buffer = in_place_ ? front_ : *back_;
  const Box3& usable = in_place_ ? format_.reach : format_.tile;
  for (const Box3& box : boxes) {
    if (box.empty()) continue;
    for_each_row(box, [&](const Point3& row) {
      const auto at = [&](Index column) { return format_.offset({row[0], row[1], column}); };
      buffer.poison(at(format_.reach.begin[2]) - kPaddingBytes, at(usable.begin[2]));
      buffer.poison(at(usable.end[2]), at(format_.reach.end[2]) + kPaddingBytes);
    });
  }
}

void Tile::commit() {
  if (!has_writable_view()) return;
  history_.mark_boxes(format_, written_);
  if (!in_place_) {
    std::swap(front_, *back_);
    std::swap(stale_, written_);
    for (Past* const past : {&seen_, &pinned_}) past->undoes_back = past->is_remembered;
  } else if (back_) {
    std::ranges::copy(difference(written_, stale_), std::back_inserter(stale_));
  }
  written_.clear();
}

const std::byte* Tile::committed() {
  if (!is_updating()) return front();
  if (back_is_committed_) return back_->data();
  if (!before_update_) {
    throw UsageError(
        "an array was read by index after update(), by code that was loaded after the job began. "
        "Call polder::allow_reads<T, N>() in the program itself");
  }
  copy_front();
  seen_.undo.undo(*before_update_,
                  [&](std::uint64_t page) { return back_->data() + page * kPageBytes; });
  back_is_committed_ = true;
  return back_->data();
}

std::size_t Tile::remember() { return remember_in(seen_); }

Chain Tile::recollect(std::size_t moment, Allocator& allocator) const {
  return recollect(seen_, moment, allocator);
}

void Tile::read_pinned(std::uint64_t offset, std::span<std::byte> out) const {
  POLDER_ASSERT(pinned_.is_remembered && offset + out.size() <= format_.bytes);
  copy_bytes({undo_base(pinned_) + offset, out.size()}, out.data());
  pinned_.undo.undo_within(offset, out);
}

std::size_t Tile::remember_in(Past& past) {
  release_back(past);
  past.is_remembered = true;
  past.has_logged_all = false;
  past.logged.clear();
  return past.moment = past.undo.size();
}

Chain Tile::recollect(const Past& past, std::size_t moment, Allocator& allocator) const {
  const SparseMemory earlier(format_.bytes);
  PageSet undone;
  past.undo.undo(moment, [&](std::uint64_t page) {
    const Bytes now(undo_base(past) + page * kPageBytes, kPageBytes);
    std::byte* const copy = earlier.data() + page * kPageBytes;
    if (!undone.contains(page) && !is_all_zero(now)) copy_bytes(now, copy);
    undone.add_bytes(page * kPageBytes, 1);
    return copy;
  });
  std::vector<std::uint64_t> numbers;
  std::ranges::set_union(history_.touched_pages(), undone.sorted(), std::back_inserter(numbers));
  std::vector<PageRef> pages;
  for (const std::uint64_t page : numbers) {
    const std::byte* buffer = undone.contains(page) ? earlier.data() : undo_base(past);
    pages.push_back({page, buffer + page * kPageBytes});
  }
  Chain chain = history_.chain();
  update_chain(chain, std::move(pages), allocator, Purpose::kSave);
  return chain;
}

void Tile::forget() {
  seen_.forget();
  before_update_.reset();
}

void Tile::Past::forget() {
  is_remembered = undoes_back = false;
  undo.clear();
}

void Tile::log_write(const Write& write) {
  if (!writing_back()) log_span(write.offset, write.values.size());
}

void Tile::log_span(Past& past, std::uint64_t offset, std::uint64_t size) {
  if (!past.logs()) return;
  past.has_logged_all = (past.undo.size() - past.moment) * kBytesWorthAnEntry > format_.bytes;
  past.undo.add(history_.chain(), undo_base(past), past.has_logged_all ? 0 : offset,
                past.has_logged_all ? format_.bytes : size);
}

void Tile::log_box(Past& past, const Box3& box) {
  format_.for_each_span(box, [&](auto offset, auto size) { log_span(past, offset, size); });
}

// A program may take the same view again and again.
void Tile::log_update(Past& past, std::span<const Box3> boxes) {
  for (const Box3& box : boxes) {
    const auto covers = [&](const Box3& other) { return other.covers(box); };
    if (!past.logs() || box.empty() || std::ranges::any_of(past.logged, covers)) continue;
    if (past.logged.size() < kMaxStaleBoxes) past.logged.push_back(box);
    log_box(past, box);
  }
}

void Tile::release_back(Past& past) {
  if (!past.undoes_back) return;
  for (const Box3& box : stale_) log_box(past, box);
  past.undoes_back = false;
}

void Tile::release_back() {
  for (Past* const past : {&seen_, &pinned_}) release_back(*past);
}

void Tile::log_span(std::uint64_t offset, std::uint64_t size) {
  for (Past* const past : {&seen_, &pinned_}) log_span(*past, offset, size);
}

// A stray write is in one buffer only, which shows until a view names that cell.
void Tile::look_for_stray_write(std::span<const Box3> boxes) {
  for (const Box3& box : boxes) {
    for_each_span_backwards(format_, box, [&](std::uint64_t offset, std::uint64_t size) {
      const std::byte* cells = front() + offset;
      if (stray_ || std::memcmp(cells, back_->data() + offset, size) == 0) return;
      const std::byte* at = std::mismatch(cells, cells + size, back_->data() + offset).first;
      stray_ = format_.cell_at(at - front());
    });
  }
}

std::optional<Point3> Tile::find_stray_write() {
  if (stray_) return stray_;
  if (has_writable_view() || !std::exchange(may_have_strayed_, false)) return std::nullopt;
  for (const std::uint64_t page : front_.resident_pages()) {
    if (history_.is_dirty(page)) continue;
    if (const auto cell = find_difference(page, bytes_of_page(history_.chain(), page))) return cell;
  }
  if (!back_) return std::nullopt;
  refresh_back();
  for (const SparseMemory* buffer : {&front_, &*back_}) {
    for (const std::uint64_t page : buffer->resident_pages()) {
      if (const auto cell = find_difference(page, back_->data() + page * kPageBytes)) return cell;
    }
  }
  return std::nullopt;
}

// Between a page of the front buffer and `other`. Halos and padding do not count.
std::optional<Point3> Tile::find_difference(std::uint64_t page, const std::byte* other) const {
  const std::uint64_t start = page * kPageBytes;
  std::optional<Point3> cell;
  if (std::memcmp(front() + start, other, kPageBytes) == 0) return cell;
  format_.for_each_span_in_page(page, [&](std::uint64_t offset, std::uint64_t size) {
    const std::byte* end = front() + offset + size;
    const std::byte* at = std::mismatch(front() + offset, end, other + (offset - start)).first;
    if (at != end && !cell) cell = format_.cell_at(at - front());
  });
  return cell;
}

// Zeros that a halo or a transfer brings must take no memory in a sparse tile.
bool Tile::changes_nothing(Operation operation, const Write& write) const {
  const auto [offset, values] = write;
  if (dense_ || operation != Operation::kPut || has_writable_view()) return false;
  if (std::ranges::any_of(values, [](std::byte value) { return value != std::byte{}; }))
    return false;
  for (auto page = offset / kPageBytes; page * kPageBytes < offset + values.size(); ++page) {
    if (history_.has_touched(page)) return false;
  }
  return true;
}

void Tile::apply(Operation operation, const Write& write) {
  if (changes_nothing(operation, write)) return;
  log_write(write);
  combine(operation, write);
  history_.mark_bytes(write.offset, write.values.size());
}

// A halo at the side has a few bytes in each row, and so a cache miss for each write.
void Tile::put_in_halo(const Write& write) {
  const std::uint64_t ahead =
      std::min(write.offset + kRowsFetchedAhead * format_.row_bytes, format_.bytes);
  __builtin_prefetch(front() + ahead, 1);
  if (back_) __builtin_prefetch(back_->data() + ahead, 1);
  if (changes_nothing(Operation::kPut, write)) return;
  if (!writing_back()) log_span(seen_, write.offset, write.values.size());
  combine(Operation::kPut, write);
  history_.mark_bytes(write.offset, write.values.size());
}

void Tile::apply_pieces(Operation operation, std::vector<Write> writes) {
  std::erase_if(writes, std::bind_front(&Tile::changes_nothing, this, operation));
  for (const Write& write : writes) log_write(write);
  for_each_in_parallel(writes.size(), kMaxPieceBytes,
                       [&](std::size_t i) { combine(operation, writes[i]); });
  for (const Write& write : writes) history_.mark_bytes(write.offset, write.values.size());
}

void Tile::apply_to_cells(Operation operation, Bytes records, RecordLayout layout) {
  const auto size = static_cast<std::size_t>(format_.element_bytes);
  const std::size_t value_at = layout.value_at;
  const std::size_t stride = value_at + size;
  const auto offset_at = [records, is_wide = layout.offset_bytes == 8](std::size_t at) {
    return is_wide ? load_unaligned<std::uint64_t>(&records[at])
                   : load_unaligned<std::uint32_t>(&records[at]);
  };
  for (std::size_t at = 0; logs() && at < records.size(); at += stride) {
    POLDER_ASSERT(offset_at(at) <= format_.bytes - size);
    log_span(offset_at(at), size);
  }
  const std::size_t ahead = kCellsFetchedAhead * stride;
  std::byte* const front = front_.data();
  std::byte* const back = back_ ? back_->data() : nullptr;
  with_combiner(operation, type_, size, [&](auto combine_cell) {
    for (std::size_t at = 0; at < records.size(); at += stride) {
      if (at + ahead < records.size()) __builtin_prefetch(front + offset_at(at + ahead), 1);
      const std::uint64_t offset = offset_at(at);
      POLDER_ASSERT(offset <= format_.bytes - size);
      combine_cell(front + offset, &records[at + value_at]);
      if (back != nullptr) std::memcpy(back + offset, front + offset, size);
    }
  });
  for (std::size_t at = 0; at < records.size() && history_.needs_marks(format_.bytes);
       at += stride) {
    history_.mark_bytes(offset_at(at), size);
  }
  if (!dense_ && history_.dirty_bytes() > format_.bytes / 2) expect_dense();
}

void Tile::combine(Operation operation, const Write& write) const {
  const auto [offset, values] = write;
  POLDER_ASSERT(offset <= format_.bytes && values.size() <= format_.bytes - offset);
  if (writing_back()) return apply_operation(operation, type_, back_->data() + offset, values);
  apply_operation(operation, type_, front_.data() + offset, values);
  // What lands under an open view is taken back.
  if (back_ && !is_updating())
    std::memcpy(back_->data() + offset, front_.data() + offset, values.size());
}

const Chain& Tile::snapshot(Allocator& allocator, Purpose purpose) {
  history_.mark_boxes(format_, written_);
  return history_.snapshot(newest(), allocator, purpose);
}

Version Tile::publish_earlier(const std::byte* buffer, Allocator& allocator) {
  if (buffer == front() && !has_writable_view()) return publish(allocator);
  return {history_.snapshot_earlier(buffer, allocator)};
}

Version Tile::publish(Allocator& allocator) {
  if (!has_writable_view()) {
    if (std::optional<Version> patched = history_.patch(front(), allocator))
      return std::move(*patched);
  }
  return {snapshot(allocator, Purpose::kPublication)};
}

void Tile::restore(Chain chain) {
  history_ = TileHistory(std::move(chain));
  if (history_.used_bytes() > format_.bytes / 2) expect_dense();
  for (const Segment& segment : history_.chain()) {
    const std::vector<PageRef> pages = pages_of(segment);
    for_each_in_parallel(pages.size(), kPageBytes, [&](std::size_t i) {
      POLDER_ASSERT(pages[i].number < format_.bytes / kPageBytes);
      std::memcpy(front_.data() + pages[i].number * kPageBytes, pages[i].bytes, kPageBytes);
    });
  }
}

void Tile::move_to(std::span<std::byte> first, std::span<std::byte> second) {
  front_.move_to(first);
  if (back_) back_->move_to(second);
  room_for_back_ = second;
  dense_ = true;
}

const std::byte* Tile::copy_front() {
  if (!back_) create_back();
  refresh_back();
  return back_->data();
}

// The buffers stay where they are, since views may still point into them.
void Tile::clear() {
  front_.clear();
  if (back_) back_->clear();
  stale_.clear();
  written_.clear();
  history_ = TileHistory();
}

void Tile::create_back() {
  back_.emplace(format_.bytes);
  if (dense_) back_->expect_dense();
  if (!room_for_back_.empty()) back_->move_to(room_for_back_);
  for (const std::uint64_t page : history_.touched_pages()) {
    std::memcpy(back_->data() + page * kPageBytes, front_.data() + page * kPageBytes, kPageBytes);
  }
}

void Tile::refresh_back() {
  release_back();
  // A stencil names the same boxes in every step, and then this frees and allocates nothing.
  if (stale_.empty() || stale_ == written_) return stale_.clear();
  for (const Box3& box : difference(stale_, written_)) {
    for_each_span_backwards(format_, box, [&](std::uint64_t offset, std::uint64_t size) {
      std::memcpy(back_->data() + offset, front_.data() + offset, size);
    });
  }
  stale_.clear();
}

void Tile::expect_dense() {
  dense_ = true;
  front_.expect_dense();
  if (back_) back_->expect_dense();
}

}  // namespace polder::worker
