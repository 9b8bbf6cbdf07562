#pragma once

#include <cstdint>
#include <vector>

#include "core/plane_buffer.hpp"
#include "core/region.hpp"

namespace flood {

// One bit for each chunk of a row. A clear bit promises that the chunk has no flow and no cell as
// deep as the dry depth. A step cannot change such a chunk unless a neighbour's bit is set, so
// skipping it is exact, and a set bit is never wrong: the map needs no saving.
class WetMap {
 public:
  static constexpr Index kChunk = kLineCells;

  // All bits start set.
  explicit WetMap(const Window& extent);

  void mark(Index row, Span span);  // sets every chunk that the span touches
  void mark(const Window& window);

  // Clears the chunks that lie wholly inside `span` if `is_dry(first column)`, and sets the rest.
  template <class IsDry>
  void update(Index row, Span span, IsDry is_dry) {
    mark(row, span);
    std::uint64_t* bits = words(row);
    for (Index chunk = chunk_of(span.left + kChunk - 1); chunk < chunk_of(span.right); ++chunk) {
      if (is_dry(column_of(chunk))) bits[chunk / kWordBits] &= ~bit(chunk);
    }
  }

  // Sets the chunks that `span` touches, except whole ones for which `is_dry(first column)`.
  template <class IsDry>
  void mark_unless(Index row, Span span, IsDry is_dry) {
    std::uint64_t* bits = words(row);
    for (Index chunk = chunk_of(span.left); chunk <= chunk_of(span.right - 1); ++chunk) {
      std::uint64_t& word = bits[chunk / kWordBits];
      if (word & bit(chunk)) continue;
      if (column_of(chunk + 1) > extent_.right || !is_dry(column_of(chunk))) word |= bit(chunk);
    }
  }

  Index start_of_chunk(Index column) const { return column_of(chunk_of(column)); }

  // Appends the parts of `within` that have a set chunk beside them or in rows [top, bottom).
  void find_near_water(Index top, Index bottom, Span within, std::vector<Span>& found);

 private:
  static constexpr Index kWordBits = 64;

  static std::uint64_t bit(Index chunk) { return std::uint64_t{1} << (chunk % kWordBits); }
  Index chunk_of(Index column) const { return (column - extent_.left) / kChunk; }
  Index column_of(Index chunk) const { return extent_.left + chunk * kChunk; }
  std::uint64_t* words(Index row) { return bits_.data() + (row - extent_.top) * row_words_; }
  Index next_chunk(Index from, bool set) const;

  Window extent_;
  Index row_words_;
  std::vector<std::uint64_t> bits_;
  std::vector<std::uint64_t> merged_;  // scratch: several rows' bits together
};

}  // namespace flood
