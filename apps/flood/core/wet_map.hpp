#pragma once

#include <cstdint>
#include <vector>

#include "core/region.hpp"
#include "core/water.hpp"

namespace flood {

// One bit for each chunk of a row. A clear bit promises that the chunk, as it is in memory, has no
// flow and no cell as deep as the dry depth. A step cannot change such a chunk unless a neighbour's
// bit is set, so skipping it is exact, and a set bit is never wrong: the map needs no saving.
class WetMap {
 public:
  static constexpr Index kChunk = kLineCells;

  // All bits start set.
  WetMap(const Window& extent, float dry_depth);

  // Each of these acts on every chunk that the span touches.
  void mark(Index row, Span span);
  void mark_if_wet(const Water& water, Index row, Span span);
  void update(const Water& water, Index row, Span span);  // also clears those that are dry

  void mark(const Region& region);

  Index start_of_chunk(Index column) const { return column_of(chunk_of(column)); }

  // Appends the parts of `within` that have a set chunk beside them or in rows [top, bottom).
  void find_near_water(Index top, Index bottom, Span within, std::vector<Span>& found);

 private:
  static constexpr Index kWordBits = 64;

  // Calls `action(word, mask, its first column)` for the chunks that `span` touches.
  template <class Action>
  void for_each_word(Index row, Span span, Action action);
  std::uint64_t find_wet(const Water& water, Index row, Index column, std::uint64_t chunks) const;

  Index chunk_of(Index column) const { return (column - extent_.left) / kChunk; }
  Index column_of(Index chunk) const { return extent_.left + chunk * kChunk; }
  std::uint64_t* words(Index row) { return bits_.data() + (row - extent_.top) * row_words_; }
  Index next_chunk(Index from, bool set) const;

  Window extent_;
  float dry_depth_;
  Index row_words_;
  std::vector<std::uint64_t> bits_;
  std::vector<std::uint64_t> merged_;  // scratch: several rows' bits together
};

}  // namespace flood
