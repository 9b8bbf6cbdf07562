#include "input/crest_chains.hpp"

#include <array>
#include <cmath>
#include <map>
#include <set>
#include <utility>

namespace flood {
namespace {

// Line n has the ends 2 n and 2 n + 1. This gives the one that each meets, or else itself.
std::vector<std::size_t> partners_of_ends(std::span<const CrestLine> lines) {
  std::map<std::pair<double, double>, std::vector<std::size_t>> at_point;
  std::vector<std::size_t> partners;
  for (const CrestLine& line : lines) {
    for (const std::size_t point : {std::size_t{0}, line.crests.size() - 1}) {
      if (!line.crests.empty())
        at_point[{line.points.x[point], line.points.y[point]}].push_back(partners.size());
      partners.push_back(partners.size());
    }
  }
  // A face may get the first bit of the next line, and a low spur must make no hole in its levee.
  constexpr double kGreatestStep = 0.2;  // m
  const auto crest_at = [&](std::size_t end) {
    return end % 2 == 0 ? lines[end / 2].crests.front() : lines[end / 2].crests.back();
  };
  for (const auto& [point, ends] : at_point) {
    if (ends.size() == 2 && std::abs(crest_at(ends[0]) - crest_at(ends[1])) <= kGreatestStep)
      std::swap(partners[ends[0]], partners[ends[1]]);
  }
  // Two lines that meet at both ends are most likely one, drawn twice.
  for (std::size_t end = 0; end < partners.size(); end += 2) {
    if (partners[end] / 2 != partners[end + 1] / 2) continue;
    partners[end] = end;
    partners[end + 1] = end + 1;
  }
  return partners;
}

std::vector<Crest> backwards(std::vector<Crest> crests) {
  std::ranges::reverse(crests);
  for (Crest& crest : crests) std::swap(crest.drawn[0], crest.drawn[1]);
  return crests;
}

}  // namespace

std::vector<CrestLine> without_copies(std::vector<CrestLine> lines) {
  std::set<std::array<std::vector<double>, 3>> seen;
  std::vector<CrestLine> kept;
  for (CrestLine& line : lines) {
    const std::array drawn{line.points.x, line.points.y, line.crests};
    auto reversed = drawn;
    for (std::vector<double>& values : reversed) std::ranges::reverse(values);
    if (seen.insert(std::min(drawn, reversed)).second) kept.push_back(std::move(line));
  }
  return kept;
}

std::vector<std::vector<Crest>> chains_of(std::span<const CrestLine> lines,
                                          std::span<const std::vector<Crest>> crests) {
  const std::vector<std::size_t> partners = partners_of_ends(lines);
  std::vector<char> is_taken(lines.size());
  std::vector<std::vector<Crest>> chains;
  for (const bool takes_rings : {false, true}) {
    for (std::size_t first = 0; first < partners.size(); ++first) {
      if (is_taken[first / 2] || (partners[first] != first && !takes_rings)) continue;
      std::vector<Crest>& chain = chains.emplace_back();
      for (std::size_t end = first; !std::exchange(is_taken[end / 2], 1); end = partners[end ^ 1]) {
        std::ranges::copy(end % 2 == 0 ? crests[end / 2] : backwards(crests[end / 2]),
                          std::back_inserter(chain));
      }
    }
  }
  return chains;
}

}  // namespace flood
