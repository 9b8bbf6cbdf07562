#include "core/wet_map.hpp"

#include <bit>

#include "core/row_kernel.hpp"

namespace flood {
namespace {

constexpr std::uint64_t kAll = ~std::uint64_t{0};

}  // namespace

WetMap::WetMap(const Window& extent, float dry_depth)
    : extent_(extent),
      dry_depth_(dry_depth),
      row_words_(extent.columns() / kChunk / kWordBits + 1),
      bits_(extent.rows() * row_words_, kAll),
      merged_(row_words_) {}

template <class Action>
void WetMap::for_each_word(Index row, Span span, Action action) {
  if (span.empty()) return;
  const Index first = chunk_of(span.left);
  const Index last = chunk_of(span.right - 1);
  for (Index word = first / kWordBits; word <= last / kWordBits; ++word) {
    std::uint64_t mask = kAll;
    if (word == first / kWordBits) mask &= kAll << (first % kWordBits);
    if (word == last / kWordBits) mask &= kAll >> (kWordBits - 1 - last % kWordBits);
    action(words(row)[word], mask, column_of(word * kWordBits));
  }
}

std::uint64_t WetMap::find_wet(const Water& water, Index row, Index column,
                               std::uint64_t chunks) const {
  if (chunks == 0) return 0;
  return kernel::find_wet(water.depth.at(row, column), water.east.at(row, column),
                          water.south.at(row, column), dry_depth_, chunks);
}

void WetMap::mark(Index row, Span span) {
  for_each_word(row, span, [](std::uint64_t& word, std::uint64_t mask, Index) { word |= mask; });
}

void WetMap::mark_if_wet(const Water& water, Index row, Span span) {
  for_each_word(row, span, [&](std::uint64_t& word, std::uint64_t mask, Index column) {
    word |= find_wet(water, row, column, mask & ~word);
  });
}

void WetMap::update(const Water& water, Index row, Span span) {
  for_each_word(row, span, [&](std::uint64_t& word, std::uint64_t mask, Index column) {
    word = (word & ~mask) | find_wet(water, row, column, mask);
  });
}

void WetMap::mark(const Region& region) {
  for (const Window& part : region.parts()) {
    for (Index row = part.top; row < part.bottom; ++row) mark(row, span_of(part, row));
  }
}

Index WetMap::next_chunk(Index from, bool set) const {
  for (Index word = from / kWordBits; word < row_words_; ++word) {
    std::uint64_t candidates = set ? merged_[word] : ~merged_[word];
    if (word == from / kWordBits) candidates &= kAll << (from % kWordBits);
    if (candidates != 0) return word * kWordBits + std::countr_zero(candidates);
  }
  return row_words_ * kWordBits;
}

void WetMap::find_near_water(Index top, Index bottom, Span within, std::vector<Span>& found) {
  if (within.empty()) return;
  for (Index word = 0; word < row_words_; ++word) {
    merged_[word] = 0;
    for (Index row = top; row < bottom; ++row) merged_[word] |= words(row)[word];
  }
  Index first = next_chunk(chunk_of(within.left - 1), true);
  while (column_of(first) <= within.right) {
    const Index end = next_chunk(first, false);
    // Water spreads by a cell at most, but a vector costs no more.
    const Span span = Span{column_of(first - 1), column_of(end + 1)} & within;
    if (!found.empty() && found.back().right >= span.left) {
      found.back().right = std::max(found.back().right, span.right);
    } else {
      found.push_back(span);
    }
    first = next_chunk(end, true);
  }
}

}  // namespace flood
