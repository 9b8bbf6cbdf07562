#include "model/tally.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "model/frame.hpp"
#include "model/operations.hpp"

#include "model/open_line.hpp"

namespace polder {
namespace {

// A claim ends in a remark in brackets, which only distracts where the other has the same.
std::string_view without_shared_remark(std::string_view doing, std::string_view other) {
  const std::size_t start = doing.rfind(" (");
  return start != doing.npos && other.ends_with(doing.substr(start)) ? doing.substr(0, start)
                                                                     : doing;
}

void append(std::string& text, const Blob& blob) {
  for (const Piece& piece : blob) text += chars_in(piece->bytes());
}

}  // namespace

std::optional<std::string> mismatch(const Claim& a, const Claim& b) {
  if (a.doing == b.doing) return std::nullopt;
  if (b.rank < a.rank) return mismatch(b, a);
  return fmt::format(
      "rank {} is {}, but rank {} is {}. All members of a group must run the same loops and "
      "collectives",
      index(a.rank), without_shared_remark(a.doing, b.doing), index(b.rank),
      without_shared_remark(b.doing, a.doing));
}

Tally make_tally(bool wrote, Collectives collectives, const std::vector<Line>& lines,
                 Allocator& allocator) {
  Tally tally{.wrote = wrote, .collectives = std::move(collectives)};
  for (auto& [state, collective] : tally.collectives.by_result) {
    for (auto& [rank, part] : collective.parts) {
      if (part.size() < kMinAttachedBytes) continue;
      const auto owner = std::make_shared<const std::string>(std::exchange(part, {}));
      tally.large_parts[state][rank] = blob_over(bytes_in(*owner), owner);
    }
  }
  if (lines.empty()) return tally;
  std::string text;
  for (const Line& line : lines) {
    const bool is_open = line.text.ends_with(kOpenEnd);
    text.append(line.text, 0, line.text.size() - (is_open ? kOpenEnd.size() : 0));
    if (!is_open) text.push_back('\n');
  }
  tally.lines.push_back({lines.front().rank, to_blob(bytes_in(text), allocator)});
  return tally;
}

void write_result(const Tally& total, core::StateId state, std::string& result) {
  const Collective& collective = total.collectives.by_result.at(state);
  const auto large = total.large_parts.find(state);
  if (large == total.large_parts.end()) {
    result = collective.result();
    return;
  }
  std::size_t size = 0;
  for (const auto& [rank, part] : collective.parts) size += part.size();
  for (const auto& [rank, part] : large->second) size += size_of(part);
  if (result.capacity() / 2 > size) std::string().swap(result);
  result.clear();
  result.reserve(size);
  for (const auto& [rank, part] : collective.parts) {
    result += part;
    if (large->second.contains(rank)) append(result, large->second.at(rank));
  }
}

std::string text_of(const std::vector<Printout>& lines) {
  std::string text;
  for (const Printout& printout : lines) append(text, printout.text);
  return text;
}

std::size_t size_of(const std::vector<Printout>& lines) {
  std::size_t size = 0;
  for (const Printout& printout : lines) size += size_of(printout.text);
  return size;
}

std::size_t gathered_bytes(const Tally& tally) {
  std::size_t size = 0;
  for (const auto& [state, collective] : tally.collectives.by_result) {
    for (const auto& [rank, part] : collective.parts) size += part.size();
  }
  for (const auto& [state, parts] : tally.large_parts) {
    for (const auto& [rank, part] : parts) size += size_of(part);
  }
  return size;
}

void merge(Tally& into, const Tally& other) {
  into.claim.rank = std::min(into.claim.rank, other.claim.rank);
  into.wrote = into.wrote || other.wrote;
  merge(into.collectives, other.collectives);
  const auto added = into.lines.insert(into.lines.end(), other.lines.begin(), other.lines.end());
  std::ranges::inplace_merge(into.lines, added, {}, &Printout::rank);
  for (const auto& [state, parts] : other.large_parts) {
    into.large_parts[state].insert(parts.begin(), parts.end());
  }
}

}  // namespace polder
