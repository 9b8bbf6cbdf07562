#include "model/read_size.hpp"

#include <gtest/gtest.h>

namespace polder {
namespace {

// With the spans that touch joined.
void extend(std::vector<ByteSpan>& spans, const std::vector<ByteSpan>& more) {
  for (const ByteSpan& span : more) {
    const bool touches = !spans.empty() && spans.back().offset + spans.back().size == span.offset;
    touches ? void(spans.back().size += span.size) : spans.push_back(span);
  }
}

TEST(Instalments, AreEachSmallAndTogetherTheWholeRead) {
  std::vector<Lookup> lookups{{.owner = Rank{1}, .spans = {{8, 3 * kLargestRead.bytes}}},
                              {.owner = Rank{2}, .spans = {{0, 8}}},
                              {.owner = Rank{3}}};
  for (std::uint64_t at = 0; at < 2 * kLargestRead.spans; ++at) {
    lookups[2].spans.push_back({16 * at, 8});
  }
  std::vector<std::vector<ByteSpan>> joined(lookups.size());
  for (const Instalment& instalment : cut_into_instalments(lookups)) {
    EXPECT_TRUE(size_of(instalment.lookups).fits(kLargestRead));
    for (std::size_t at = 0; at < instalment.places.size(); ++at) {
      EXPECT_EQ(instalment.lookups[at].owner, lookups[instalment.places[at]].owner);
      extend(joined[instalment.places[at]], instalment.lookups[at].spans);
    }
  }
  const auto as_pair = [](ByteSpan span) { return std::pair(span.offset, span.size); };
  for (std::size_t place = 0; place < lookups.size(); ++place) {
    EXPECT_TRUE(std::ranges::equal(joined[place], lookups[place].spans, {}, as_pair, as_pair));
  }
}

}  // namespace
}  // namespace polder
