#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "model/ids.hpp"

namespace polder {

inline constexpr std::size_t kMaxDepth = 32;  // levels

// A run of consecutive ids.
template <Id T>
struct Range {
  struct Iterator {
    T id;
    T operator*() const { return id; }
    void operator++() { id = id + 1; }
    bool operator==(const Iterator&) const = default;
  };

  T first{};
  std::size_t count = 0;

  Iterator begin() const { return {first}; }
  Iterator end() const { return {first + count}; }
  bool contains(T id) const { return id >= first && id < first + count; }
  std::size_t offset(T id) const { return index(id) - index(first); }
};

// The tree of groups. "4x6" is a job (level 0) of 4 pods (level 1) of 6 ranks.
struct Shape {
  std::vector<std::uint32_t> sizes{1};

  static Shape parse(std::string_view text);  // throws UsageError
  std::string text() const;

  std::size_t depth() const { return sizes.size(); }
  Range<Level> levels() const { return {kJobLevel, depth()}; }
  Level pod_level() const { return static_cast<Level>(depth() - 1); }

  std::size_t group_size(Level level) const;  // in ranks
  std::size_t rank_count() const { return group_size(kJobLevel); }
  std::size_t pod_count() const { return rank_count() / sizes.back(); }

  Pod pod_of(Rank rank) const { return static_cast<Pod>(index(rank) / sizes.back()); }
  Range<Rank> group(Level level, Rank member) const;
  Range<Pod> pods(Level level, Pod member) const;

  // The level of the smallest group that holds both.
  Level level_between(Rank a, Rank b) const;

  bool operator==(const Shape&) const = default;
  POLDER_FIELDS(sizes)
};

}  // namespace polder
