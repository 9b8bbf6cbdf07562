#include "files/changes/spans.hpp"

#include <algorithm>
#include <utility>

namespace polder::changes {

std::vector<Span> spans_of(std::span<const LogRecord> records, std::uint64_t size) {
  using enum LogRecord::Event;
  // By record: the least size that the log has been found to have since.
  std::vector<std::uint64_t> least(records.size() + 1, size);
  for (std::size_t at = records.size(); at-- > 0;) {
    std::uint64_t& found = least[std::min<std::uint64_t>(records[at].earlier, at)];
    if (records[at].event != kNone) found = std::min(found, records[at].size);
    least[at] = std::min(least[at], least[at + 1]);
  }

  std::vector<Span> spans;
  std::map<std::uint32_t, std::size_t> open;  // by rank
  const auto close = [&](std::uint32_t rank, std::uint64_t end) -> Span* {
    const auto last = open.extract(rank);
    if (!last) return nullptr;
    Span& span = spans[last.mapped()];
    span.bytes.end = end;
    span.is_open = false;
    return &span;
  };
  for (std::size_t at = 0; at < records.size(); ++at) {
    const LogRecord& record = records[at];
    if (record.event == kNone) continue;
    const std::uint64_t left = least[at + 1];
    Span* const closed = close(record.rank, std::min(record.size, left));
    if (closed != nullptr && record.event == kExactClosing) {
      closed->bytes = {record.bytes.begin, std::min(record.bytes.end, left)};
      closed->is_exact = true;
    }
    if (record.event >= kClosing) continue;
    while (record.event == kCutting && !open.empty())
      close(open.begin()->first, std::min(record.size, left));
    for (Span& span : record.event == kRewriting ? std::span(spans) : std::span<Span>()) {
      if (span.opening.rank == record.rank && span.opening.stretch > record.stretch)
        span.opening = record;
    }
    open[record.rank] = spans.size();
    spans.push_back({record, {std::min(record.bytes.begin, left), size}});
  }
  return spans;
}

namespace {

// How many spans of each kind cover a byte.
struct Cover {
  int exact = 0;
  int chosen_exact = 0;
  int loose = 0;
  int chosen_loose = 0;
};

std::vector<std::pair<ByteRange, Cover>> covers_of(
    const std::vector<Span>& all, const std::function<bool(const Span&)>& is_chosen) {
  std::map<std::uint64_t, std::vector<std::pair<int Cover::*, int>>> steps;
  for (const Span& span : all) {
    if (span.bytes.begin >= span.bytes.end) continue;
    const auto kind = is_chosen(span)
                          ? (span.is_exact ? &Cover::chosen_exact : &Cover::chosen_loose)
                          : (span.is_exact ? &Cover::exact : &Cover::loose);
    steps[span.bytes.begin].emplace_back(kind, 1);
    steps[span.bytes.end].emplace_back(kind, -1);
  }
  std::vector<std::pair<ByteRange, Cover>> covers;
  Cover cover;
  std::uint64_t from = 0;
  for (const auto& [at, changes] : steps) {
    covers.emplace_back(ByteRange{std::exchange(from, at), at}, cover);
    for (const auto& [kind, change] : changes) cover.*kind += change;
  }
  return covers;
}

}  // namespace

bool may_have_written(const Span& span, const std::vector<Span>& all) {
  return std::ranges::any_of(
      covers_of(all, [&](const Span& one) { return &one == &span; }), [](const auto& part) {
        return part.second.exact == 0 && part.second.chosen_exact + part.second.chosen_loose > 0;
      });
}

std::vector<ByteRange> gaps_in(ByteRange range, const std::vector<Span>& all) {
  std::vector<Span> with_range = all;
  with_range.push_back({.bytes = range});
  std::vector<ByteRange> gaps;
  for (const auto& [part, cover] :
       covers_of(with_range, [&](const Span& one) { return &one == &with_range.back(); })) {
    if (cover.chosen_loose > 0 && cover.exact + cover.loose == 0) gaps.push_back(part);
  }
  return gaps;
}

std::optional<std::vector<ByteRange>> bytes_of(const std::vector<Span>& all,
                                               const std::function<bool(const Span&)>& is_chosen) {
  std::vector<ByteRange> ranges;
  for (const auto& [range, cover] : covers_of(all, is_chosen)) {
    const bool is_exact = cover.exact + cover.chosen_exact > 0;
    if ((is_exact ? cover.chosen_exact : cover.chosen_loose) == 0) continue;
    if ((is_exact ? cover.exact : cover.loose) > 0) return std::nullopt;
    if (!ranges.empty() && ranges.back().end == range.begin) {
      ranges.back().end = range.end;
    } else {
      ranges.push_back(range);
    }
  }
  return ranges;
}

}  // namespace polder::changes
