#include "model/shape.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <charconv>
#include <numeric>
#include <ranges>

#include "model/errors.hpp"

namespace polder {
namespace {

constexpr std::size_t kMaxRanks = std::size_t{1} << 20;

}  // namespace

Shape Shape::parse(std::string_view text) {
  const auto refuse = [&](std::string_view why) {
    return UsageError(fmt::format("bad shape '{}': {}", text, why));
  };
  constexpr std::string_view kForm = "give group sizes of 1 or more from the outside in, as in 4x6";
  Shape shape{{}};
  for (const auto part : std::views::split(text, 'x')) {
    std::uint32_t size = 0;
    const auto [end, error] = std::from_chars(part.begin(), part.end(), size);
    if (error != std::errc() || end != part.end() || size == 0) throw refuse(kForm);
    shape.sizes.push_back(size);
    if (shape.rank_count() > kMaxRanks) throw refuse(fmt::format("over {} workers", kMaxRanks));
    if (shape.depth() > kMaxDepth) throw refuse(fmt::format("over {} levels", kMaxDepth));
  }
  if (shape.sizes.empty()) throw refuse(kForm);
  return shape;
}

std::string Shape::text() const { return fmt::format("{}", fmt::join(sizes, "x")); }

std::size_t Shape::group_size(Level level) const {
  const auto inner = sizes | std::views::drop(index(level));
  return std::accumulate(inner.begin(), inner.end(), std::size_t{1}, std::multiplies<>());
}

Range<Rank> Shape::group(Level level, Rank member) const {
  const std::size_t size = group_size(level);
  return {static_cast<Rank>(index(member) / size * size), size};
}

Range<Pod> Shape::pods(Level level, Pod member) const {
  const std::size_t count = group_size(level) / sizes.back();
  return {static_cast<Pod>(index(member) / count * count), count};
}

Level Shape::level_between(Rank a, Rank b) const {
  Level level = kJobLevel;
  while (level < pod_level() && group(level + 1, a).contains(b)) level = level + 1;
  return level;
}

}  // namespace polder
