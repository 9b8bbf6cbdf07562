#include "input/crest_chains.hpp"

#include <array>
#include <cmath>
#include <map>
#include <set>
#include <utility>

namespace flood {
namespace {

// Line n has the ends 2 n and 2 n + 1. This gives the one that each meets, or else itself.
std::vector<std::size_t> partners_of_ends(std::span<const CrestLine> lines, double greatest_step) {
  std::map<std::pair<double, double>, std::vector<std::size_t>> at_point;
  std::vector<std::size_t> partners;
  for (const CrestLine& line : lines) {
    for (const std::size_t point : {std::size_t{0}, line.crests.size() - 1}) {
      if (!line.crests.empty())
        at_point[{line.points.x[point], line.points.y[point]}].push_back(partners.size());
      partners.push_back(partners.size());
    }
  }
  const auto crest_at = [&](std::size_t end) {
    return end % 2 == 0 ? lines[end / 2].crests.front() : lines[end / 2].crests.back();
  };
  for (const auto& [point, ends] : at_point) {
    if (ends.size() == 2 && std::abs(crest_at(ends[0]) - crest_at(ends[1])) <= greatest_step)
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

// For each chain, the ends at which it enters its lines.
std::vector<std::vector<std::size_t>> walk_chains(std::span<const CrestLine> lines,
                                                  double greatest_step) {
  const std::vector<std::size_t> partners = partners_of_ends(lines, greatest_step);
  std::vector<char> is_taken(lines.size());
  std::vector<std::vector<std::size_t>> chains;
  for (const bool takes_rings : {false, true}) {
    for (std::size_t first = 0; first < partners.size(); ++first) {
      if (is_taken[first / 2] || (partners[first] != first && !takes_rings)) continue;
      std::vector<std::size_t>& chain = chains.emplace_back();
      for (std::size_t end = first; !std::exchange(is_taken[end / 2], 1); end = partners[end ^ 1])
        chain.push_back(end);
    }
  }
  return chains;
}

// Or the flows over stretches that were drawn in opposite directions would cancel.
void give_one_sign(std::span<const std::size_t> chain, std::span<std::vector<Crest>> crests) {
  std::array<double, 2> lengths{};  // of the lines that run with the chain, and against it
  for (const std::size_t end : chain) {
    for (const Crest& crest : crests[end / 2]) lengths[end % 2] += crest.length;
  }
  for (const std::size_t end : chain) {
    if ((end % 2 == 1) == (lengths[1] > lengths[0])) continue;
    for (Crest& crest : crests[end / 2]) crest.face.is_reversed = !crest.face.is_reversed;
  }
}

std::vector<Crest> backwards(std::vector<Crest> crests) {
  std::ranges::reverse(crests);
  for (Crest& crest : crests) {
    std::swap(crest.drawn[0], crest.drawn[1]);
    crest.rise = -crest.rise;
  }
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
                                          std::vector<std::vector<Crest>> crests) {
  for (const auto& ends : walk_chains(lines, HUGE_VAL)) give_one_sign(ends, crests);
  // A face may get the first bit of the next line, and a low spur must make no hole in its levee.
  constexpr double kGreatestStep = 0.2;  // m
  std::vector<std::vector<Crest>> chains;
  for (const auto& ends : walk_chains(lines, kGreatestStep)) {
    std::vector<Crest>& chain = chains.emplace_back();
    for (const std::size_t end : ends) {
      std::ranges::copy(end % 2 == 0 ? crests[end / 2] : backwards(crests[end / 2]),
                        std::back_inserter(chain));
    }
  }
  return chains;
}

}  // namespace flood
