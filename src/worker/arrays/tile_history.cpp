#include "worker/arrays/tile_history.hpp"

#include <algorithm>
#include <cstring>
#include <utility>

namespace polder::worker {
namespace {

// Rows that are closer are marked as one run. A page that is marked in vain costs one comparison in
// the next snapshot, but marking is paid for in every step.
constexpr Index kMaxMarkedGapBytes = 8 * kPageBytes;

}  // namespace

void TileHistory::mark_boxes(const TileFormat& format, std::span<const Box3> boxes) {
  for (const Box3& box : boxes) {
    patchable_ = false;
    const Index width = box.extent(2) * format.element_bytes;
    if (format.row_bytes - width >= kMaxMarkedGapBytes) {
      format.for_each_span(box, [&](auto offset, auto size) { dirty_.add_bytes(offset, size); });
      continue;
    }
    for (Index plane = box.begin[0]; plane < box.end[0]; ++plane) {
      dirty_.add_bytes(format.offset({plane, box.begin[1], box.begin[2]}),
                       (box.extent(1) - 1) * format.row_bytes + width);
    }
  }
}

const Chain& TileHistory::snapshot(const std::byte* cells, Allocator& allocator, Purpose purpose) {
  copy_dirty_pages(cells, allocator, purpose);
  dirty_ = {};
  patchable_ = true;
  return chain_;
}

const Chain& TileHistory::snapshot_earlier(const std::byte* cells, Allocator& allocator) {
  copy_dirty_pages(cells, allocator, Purpose::kPublication);
  patchable_ = false;
  return chain_;
}

void TileHistory::copy_dirty_pages(const std::byte* cells, Allocator& allocator, Purpose purpose) {
  std::vector<PageRef> pages;
  pages.reserve(dirty_.size());
  for (const std::uint64_t page : dirty_.sorted()) {
    pages.push_back({page, cells + page * kPageBytes});
    if (undigested_) undigested_->add_bytes(page * kPageBytes, 1);
  }
  update_chain(chain_, std::move(pages), allocator, purpose);
  patches_.clear();
  unpatched_.clear();
}

std::optional<Version> TileHistory::patch(const std::byte* cells, Allocator& allocator) {
  if (!patchable_) return std::nullopt;
  std::ranges::sort(unpatched_);
  unpatched_.erase(std::unique(unpatched_.begin(), unpatched_.end()), unpatched_.end());
  std::size_t count = unpatched_.size();
  for (const Patch& patch : patches_) count += word_count(patch);
  if (count > most_patched_words()) return std::nullopt;

  std::vector<Word> words(unpatched_.size());
  for (std::size_t i = 0; i < words.size(); ++i) {
    words[i].number = unpatched_[i];
    std::memcpy(words[i].bytes.data(), cells + unpatched_[i] * kWordBytes, kWordBytes);
  }
  unpatched_.clear();
  add_patch(patches_, std::move(words), allocator);
  return Version{chain_, patches_};
}

std::vector<std::uint64_t> TileHistory::touched_pages() const {
  PageSet used = dirty_;
  for (const Segment& segment : chain_) {
    for (const PageRun& run : segment.runs) {
      used.add_bytes(run.first * kPageBytes, run.count * kPageBytes);
    }
  }
  return used.sorted();
}

std::uint64_t TileHistory::digest(
    const std::function<std::uint64_t(std::uint64_t)>& digest_of_page) {
  const auto renew = [&](std::uint64_t page) {
    const std::uint64_t now = digest_of_page(page);
    digest_ += now - std::exchange(digests_[page], now);
  };
  for (const std::uint64_t page : undigested_ ? undigested_->sorted() : touched_pages()) {
    if (!is_dirty(page)) renew(page);
  }
  std::ranges::for_each(dirty_.sorted(), renew);
  undigested_.emplace();
  return digest_;
}

std::uint64_t TileHistory::used_bytes() const {
  const std::uint64_t whole = chain_.empty() ? 0 : size_of(chain_.front().pages);
  return std::max(whole, patchable_ ? dirty_bytes() : 0);
}

}  // namespace polder::worker
