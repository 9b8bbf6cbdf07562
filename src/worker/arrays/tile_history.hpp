// A tile's last snapshot, and where the tile may have changed since. Saves and the publications of
// all levels share this one chain.
#pragma once

#include <functional>
#include <unordered_map>

#include "model/tile_format.hpp"
#include "model/version.hpp"
#include "worker/arrays/sparse_memory.hpp"
#include "worker/saves/chain_builder.hpp"

namespace polder::worker {

class TileHistory {
 public:
  explicit TileHistory(Chain chain = {}) : chain_(std::move(chain)) {}

  void mark_boxes(const TileFormat& format, std::span<const Box3> boxes);
  void mark_bytes(std::uint64_t offset, std::uint64_t size) {
    dirty_.add_bytes(offset, size);
    if (size > kMaxWordsInPage * kWordBytes || unpatched_.size() >= most_patched_words()) {
      patchable_ = false;
    }
    for (auto word = offset / kWordBytes; patchable_ && word * kWordBytes < offset + size; ++word) {
      unpatched_.push_back(word);
    }
  }
  // If not, a tile of that size need mark nothing more until the next snapshot.
  bool needs_marks(std::uint64_t bytes) const { return patchable_ || dirty_bytes() < bytes; }

  // `cells` may differ from the chain only where they are marked.
  const Chain& snapshot(const std::byte* cells, Allocator& allocator, Purpose purpose);
  // The same for values that are not the newest, so the marks stay.
  const Chain& snapshot_earlier(const std::byte* cells, Allocator& allocator);
  // A version that copies no pages, if few and short writes are all that is marked.
  std::optional<Version> patch(const std::byte* cells, Allocator& allocator);

  const Chain& chain() const { return chain_; }
  bool is_dirty(std::uint64_t page) const { return dirty_.contains(page); }
  std::uint64_t dirty_bytes() const { return dirty_.size() * kPageBytes; }

  // All other pages are zeros.
  std::vector<std::uint64_t> touched_pages() const;  // in order
  bool has_touched(std::uint64_t page) const {
    return is_dirty(page) || !find_page(chain_, page).empty();
  }
  // The sum of `digest_of_page` over those. It is called only for what may have changed since the
  // last call, and must give 0 for a page of zeros.
  std::uint64_t digest(const std::function<std::uint64_t(std::uint64_t)>& digest_of_page);
  // About as much as is in pages that are not zeros, right after a publication.
  std::uint64_t used_bytes() const;

 private:
  // Patches give way to whole pages once they hold this many words for each page that they touch.
  // By then they take an eighth of those pages' memory.
  static constexpr std::size_t kMaxWordsInPage = 32;
  static constexpr std::size_t kMaxPatchedWords = std::size_t{1} << 22;

  void copy_dirty_pages(const std::byte* cells, Allocator& allocator, Purpose purpose);
  std::size_t most_patched_words() const {
    return std::min(kMaxWordsInPage * dirty_.size(), kMaxPatchedWords);
  }

  Chain chain_;
  PageSet dirty_;

  std::optional<PageSet> undigested_;  // beside the dirty ones. None before the first digest
  std::unordered_map<std::uint64_t, std::uint64_t> digests_;  // by page
  std::uint64_t digest_ = 0;

  // While only short writes have come since the chain, these two cover all of them.
  bool patchable_ = true;
  std::vector<Patch> patches_;
  std::vector<std::uint64_t> unpatched_;  // numbers of words, in any order
};

}  // namespace polder::worker
