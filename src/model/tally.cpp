#include "model/tally.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace polder {
namespace {

// A claim ends in a remark in brackets, which only distracts where the other has the same.
std::string_view without_shared_remark(std::string_view doing, std::string_view other) {
  const std::size_t start = doing.rfind(" (");
  return start != doing.npos && other.ends_with(doing.substr(start)) ? doing.substr(0, start)
                                                                     : doing;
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

std::size_t size_of(const std::vector<Line>& lines) {
  std::size_t size = 0;
  for (const Line& line : lines) size += line.text.size();
  return size;
}

std::size_t size_of(const Collectives& collectives) {
  std::size_t size = 0;
  for (const auto& [result, collective] : collectives.by_result) {
    for (const auto& [rank, part] : collective.parts) size += part.size();
  }
  return size;
}

void merge(Tally& into, const Tally& other) {
  into.claim.rank = std::min(into.claim.rank, other.claim.rank);
  into.wrote = into.wrote || other.wrote;
  merge(into.collectives, other.collectives);
  const auto added = into.lines.insert(into.lines.end(), other.lines.begin(), other.lines.end());
  std::ranges::inplace_merge(into.lines, added, {}, &Line::rank);
}

}  // namespace polder
