#include "worker/arrays/tile.hpp"

#include <utility>

#include "worker/parallel.hpp"

namespace polder::worker {
namespace {

// Updates in place leave the back buffer behind. Past this many boxes, it catches up.
constexpr std::size_t kMaxStaleBoxes = 256;

// Rows that are closer are marked as one run. A page that is marked in vain costs one comparison in
// the next snapshot, but marking is paid for in every step.
constexpr Index kMaxMarkedGapBytes = 8 * kPageBytes;

// Patches give way to whole pages once they hold this many words for each page that they touch.
// By then they take an eighth of those pages' memory.
constexpr std::size_t kMaxWordsInPage = 32;
constexpr std::size_t kMaxPatchedWords = std::size_t{1} << 22;

constexpr std::size_t kCellsFetchedAhead = 24;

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
  if (in_place && !has_writable_view() && stale_.size() > kMaxStaleBoxes) refresh_all_of_back();

  Index cells = 0;
  for (const Box3& box : boxes) cells += box.size();
  may_have_strayed_ |= std::ranges::find(boxes, format_.tile) == boxes.end();
  if (!dense_ && cells > format_.tile.size() / 2) expect_dense();
  if (!in_place && !back_) create_back();
  if (mode == core::ViewMode::kWrite) refresh_back(boxes);
  std::ranges::copy_if(boxes, std::back_inserter(written_), std::not_fn(&Box3::empty));
  return in_place ? front_.data() : back_->data();
}

void Tile::commit() {
  if (!has_writable_view()) return;
  mark_dirty(written_);
  if (!in_place_) {
    refresh_all_of_back();
    std::swap(front_, *back_);
    std::swap(stale_, written_);
  } else if (back_) {
    std::ranges::copy(difference(written_, stale_), std::back_inserter(stale_));
  }
  written_.clear();
}

std::optional<Point3> Tile::find_stray_write() {
  if (has_writable_view() || !std::exchange(may_have_strayed_, false)) return std::nullopt;
  for (const std::uint64_t page : front_.resident_pages()) {
    if (dirty_.contains(page)) continue;
    if (const auto cell = find_difference(page, bytes_of_page(chain_, page))) return cell;
  }
  if (!back_) return std::nullopt;
  refresh_all_of_back();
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

const std::byte* Tile::newest(const Box3& box) {
  if (!writing_back()) return front_.data();
  refresh_back(std::span(&box, 1));
  return back_->data();
}

void Tile::apply(Operation operation, const Write& write) {
  combine(operation, write);
  mark_written(write);
}

void Tile::apply_pieces(Operation operation, std::span<const Write> writes) {
  for_each_in_parallel(writes.size(), kMaxPieceBytes,
                       [&](std::size_t i) { combine(operation, writes[i]); });
  for (const Write& write : writes) mark_written(write);
}

void Tile::apply_to_cells(Operation operation, Bytes records, RecordLayout layout) {
  const auto size = static_cast<std::size_t>(format_.element_bytes);
  const std::size_t value_at = layout.value_at;
  const std::size_t stride = value_at + size;
  const auto offset_at = [records, is_wide = layout.offset_bytes == 8](std::size_t at) {
    return is_wide ? load_unaligned<std::uint64_t>(&records[at])
                   : load_unaligned<std::uint32_t>(&records[at]);
  };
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
  for (std::size_t at = 0; at < records.size() && (patchable_ || dirty_bytes() < format_.bytes);
       at += stride) {
    mark_written({offset_at(at), records.subspan(at + value_at, size)});
  }
  if (!dense_ && dirty_bytes() > format_.bytes / 2) expect_dense();
}

void Tile::combine(Operation operation, const Write& write) const {
  const auto [offset, values] = write;
  POLDER_ASSERT(offset <= format_.bytes && values.size() <= format_.bytes - offset);
  apply_operation(operation, type_, front_.data() + offset, values);
  if (back_) std::memcpy(back_->data() + offset, front_.data() + offset, values.size());
}

const Chain& Tile::snapshot(Allocator& allocator, Purpose purpose) {
  if (writing_back()) refresh_all_of_back();
  mark_dirty(written_);
  copy_dirty_pages(writing_back() ? back_->data() : front_.data(), allocator, purpose);
  dirty_ = {};
  patchable_ = true;
  return chain_;
}

void Tile::copy_dirty_pages(const std::byte* buffer, Allocator& allocator, Purpose purpose) {
  std::vector<PageRef> pages;
  pages.reserve(dirty_.size());
  for (const std::uint64_t page : dirty_.sorted()) {
    pages.push_back({page, buffer + page * kPageBytes});
  }
  update_chain(chain_, std::move(pages), allocator, purpose);
  patches_.clear();
  unpatched_.clear();
}

Version Tile::publish_earlier(const std::byte* buffer, Allocator& allocator) {
  if (buffer == front() && !has_writable_view()) return publish(allocator);
  copy_dirty_pages(buffer, allocator, Purpose::kPublication);
  patchable_ = false;
  return {chain_};
}

Version Tile::publish(Allocator& allocator) {
  if (!patchable_ || has_writable_view()) return {snapshot(allocator, Purpose::kPublication)};
  std::ranges::sort(unpatched_);
  unpatched_.erase(std::unique(unpatched_.begin(), unpatched_.end()), unpatched_.end());
  if (patched_words() > most_patched_words()) {
    return {snapshot(allocator, Purpose::kPublication)};
  }
  std::vector<Word> words(unpatched_.size());
  for (std::size_t i = 0; i < words.size(); ++i) {
    words[i].number = unpatched_[i];
    std::memcpy(words[i].bytes.data(), front_.data() + unpatched_[i] * kWordBytes, kWordBytes);
  }
  unpatched_.clear();
  add_patch(patches_, std::move(words), allocator);
  return {chain_, patches_};
}

void Tile::restore(Chain chain) {
  chain_ = std::move(chain);
  if (!chain_.empty() && size_of(chain_.front().pages) > format_.bytes / 2) expect_dense();
  for (const Segment& segment : chain_) {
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
  refresh_all_of_back();
  return back_->data();
}

std::uint64_t Tile::used_bytes() const {
  const std::uint64_t whole = chain_.empty() ? 0 : size_of(chain_.front().pages);
  return std::max(whole, patchable_ ? dirty_bytes() : 0);
}

std::vector<std::uint64_t> Tile::touched_pages() const {
  PageSet used = dirty_;
  for (const Segment& segment : chain_) {
    for (const PageRun& run : segment.runs) {
      used.add_bytes(run.first * kPageBytes, run.count * kPageBytes);
    }
  }
  return used.sorted();
}

// The buffers stay where they are, since views may still point into them.
void Tile::clear() {
  front_.clear();
  if (back_) back_->clear();
  stale_.clear();
  written_.clear();
  chain_.clear();
  dirty_ = {};
}

void Tile::create_back() {
  back_.emplace(format_.bytes);
  if (dense_) back_->expect_dense();
  if (!room_for_back_.empty()) back_->move_to(room_for_back_);
  for (const std::uint64_t page : touched_pages()) {
    std::memcpy(back_->data() + page * kPageBytes, front_.data() + page * kPageBytes, kPageBytes);
  }
}

void Tile::refresh_back(std::span<const Box3> boxes) {
  // A stencil names the same boxes in every step, and then this frees and allocates nothing.
  if (stale_.empty() || stale_ == written_) return stale_.clear();
  stale_ = difference(stale_, written_);
  std::vector<Box3> wanted;
  for (const Box3& behind : stale_) {
    for (const Box3& box : boxes) {
      const Box3 both = intersection(behind, box);
      if (!both.empty()) wanted.push_back(both);
    }
  }
  copy_to_back(wanted);
}

void Tile::refresh_all_of_back() {
  copy_to_back(difference(stale_, written_));
  stale_.clear();
}

void Tile::copy_to_back(std::span<const Box3> boxes) {
  for (const Box3& box : boxes) {
    format_.for_each_span(box, [&](std::uint64_t offset, std::uint64_t size) {
      std::memcpy(back_->data() + offset, front_.data() + offset, size);
    });
  }
}

void Tile::mark_dirty(std::span<const Box3> boxes) {
  for (const Box3& box : boxes) {
    patchable_ = false;
    const Index width = box.extent(2) * format_.element_bytes;
    if (format_.row_bytes - width >= kMaxMarkedGapBytes) {
      format_.for_each_span(box, [&](auto offset, auto size) { dirty_.add_bytes(offset, size); });
      continue;
    }
    for (Index plane = box.begin[0]; plane < box.end[0]; ++plane) {
      dirty_.add_bytes(format_.offset({plane, box.begin[1], box.begin[2]}),
                       (box.extent(1) - 1) * format_.row_bytes + width);
    }
  }
}

inline void Tile::mark_written(const Write& write) {
  const std::uint64_t offset = write.offset;
  const std::uint64_t size = write.values.size();
  dirty_.add_bytes(offset, size);
  if (size > kMaxWordsInPage * kWordBytes || unpatched_.size() >= most_patched_words()) {
    patchable_ = false;
  }
  for (auto word = offset / kWordBytes; patchable_ && word * kWordBytes < offset + size; ++word) {
    unpatched_.push_back(word);
  }
}

std::size_t Tile::most_patched_words() const {
  return std::min(kMaxWordsInPage * dirty_.size(), kMaxPatchedWords);
}

std::size_t Tile::patched_words() const {
  std::size_t words = unpatched_.size();
  for (const Patch& patch : patches_) words += word_count(patch);
  return words;
}

void Tile::expect_dense() {
  dense_ = true;
  front_.expect_dense();
  if (back_) back_->expect_dense();
}

}  // namespace polder::worker
