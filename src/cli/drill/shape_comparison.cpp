#include "cli/drill/shape_comparison.hpp"

#include <algorithm>

#include "model/share_names.hpp"

namespace polder {
namespace {

// Empty for other evidence.
std::string_view array_of(const Evidence& one) {
  const std::string start = "its " + std::string(kShareOf);
  return one.subject.starts_with(start) ? std::string_view(one.subject).substr(start.size()) : "";
}

std::string_view without_remark(std::string_view array) {
  if (array.ends_with(kWithFrozenHalos)) array.remove_suffix(kWithFrozenHalos.size());
  return array;
}

std::map<std::string_view, std::uint64_t> add_up_shares(std::span<const Evidence> run) {
  std::map<std::string_view, std::uint64_t> sums;
  for (const Evidence& one : run) {
    if (const auto array = array_of(one); !array.empty()) sums[without_remark(array)] += one.digest;
  }
  return sums;
}

}  // namespace

bool has_shares(std::span<const Evidence> run) { return !add_up_shares(run).empty(); }

std::optional<ShapeDifference> compare_shapes(std::span<const Evidence> one,
                                              std::span<const Evidence> other) {
  const auto sums = add_up_shares(one);
  const auto others = add_up_shares(other);
  std::optional<ShapeDifference> found;
  for (const Evidence& share : one) {
    const std::string_view array = without_remark(array_of(share));
    const auto match = others.find(array);
    if (match == others.end() || match->second == sums.at(array)) continue;
    if (!found) found.emplace().first = array;
    if (share.subject.ends_with(kWithFrozenHalos) && !found->first_frozen)
      found->first_frozen = array;
  }
  return found;
}

}  // namespace polder
