// Ranks open, write and close one log at random, while others add to it or shorten it. The oracle
// knows who has written each byte.
#include "files/changes/spans.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace polder::changes {
namespace {

using enum LogRecord::Event;

constexpr Stretch kForeign = 0;

// Each opening has a stretch of its own, which stands for its bytes.
struct Story {
  std::vector<Stretch> log;
  std::vector<LogRecord> records;

  Story(unsigned seed, bool hears_all) {
    std::mt19937 random(seed);
    std::map<std::uint32_t, Stretch> open;
    Stretch openings = 0;
    for (int act = 0; act < 40; ++act) {
      const auto rank = static_cast<std::uint32_t>(random() % 3);
      const auto kind = random() % 16;
      if (kind == 0) {
        log.push_back(kForeign);
      } else if (kind == 1 && open.empty()) {
        log.resize(random() % (log.size() + 1));
        add(kOpening, rank, open[rank] = ++openings);
      } else if (!open.contains(rank)) {
        add(kOpening, rank, open[rank] = ++openings);
      } else if (kind < 8 && (!hears_all || std::ranges::count(log, open[rank]) == 0)) {
        log.insert(log.end(), 1 + random() % 3, open[rank]);
      } else {
        close(rank, open.extract(rank).mapped(), hears_all || random() % 2 == 0);
      }
    }
    for (const auto& [rank, stretch] : hears_all ? open : decltype(open)())
      close(rank, stretch, true);
  }

  void add(LogRecord::Event event, std::uint32_t rank, Stretch stretch) {
    records.push_back({event, rank, 1, 0, stretch, {log.size()}, log.size(), records.size()});
  }

  void close(std::uint32_t rank, Stretch stretch, bool is_heard) {
    const auto first = std::ranges::find(log, stretch);
    const auto count = std::ranges::count(log, stretch);
    const bool is_exact = is_heard && std::count(first, first + count, stretch) == count;
    add(is_exact ? kExactClosing : kClosing, rank, stretch);
    const auto begin = static_cast<std::uint64_t>(first - log.begin());
    records.back().bytes = {begin, begin + count};
  }
};

TEST(Spans, ACutTakesAllLaterBytesAndNoEarlierOnes) {
  int cuts_in_doubt = 0;
  for (unsigned seed = 0; seed < 4000; ++seed) {
    const bool hears_all = seed % 2 == 0;
    const Story story(seed, hears_all);
    const Stretch save = 1 + seed % 9;
    const auto ranges = bytes_of(spans_of(story.records, story.log.size()),
                                 [&](const Span& span) { return span.opening.stretch >= save; });
    ASSERT_TRUE(ranges || !hears_all) << seed;
    if (!ranges) continue;
    cuts_in_doubt += hears_all ? 0 : 1;
    for (std::size_t at = 0; at < story.log.size(); ++at) {
      const bool goes = std::ranges::any_of(
          *ranges, [&](ByteRange range) { return range.begin <= at && at < range.end; });
      if (story.log[at] == kForeign && !hears_all) continue;
      ASSERT_EQ(goes, story.log[at] >= save) << seed << " at " << at;
    }
  }
  EXPECT_GT(cuts_in_doubt, 500);
}

TEST(Spans, AnOpeningThatHasWrittenIsNeverCleared) {
  int cleared = 0;
  for (unsigned seed = 0; seed < 4000; ++seed) {
    const Story story(seed, false);
    const std::vector<Span> spans = spans_of(story.records, story.log.size());
    for (const Span& span : spans) {
      if (!span.is_open || may_have_written(span, spans)) continue;
      ASSERT_EQ(std::ranges::count(story.log, span.opening.stretch), 0) << seed;
      cleared += span.bytes.begin < span.bytes.end ? 1 : 0;
    }
  }
  EXPECT_GT(cleared, 10);
}

}  // namespace
}  // namespace polder::changes
