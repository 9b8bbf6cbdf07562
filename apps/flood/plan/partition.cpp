#include "plan/partition.hpp"

#include <algorithm>
#include <limits>
#include <numeric>
#include <span>

#include "plan/estimate.hpp"

namespace flood {
namespace {

constexpr int kMostPodsToSearch = 100;  // the search grows with the square of the pods

// How many times more a ring to the north or south counts, for the strips that it leaves idle.
constexpr std::array<double, 3> kIdlePenalties = {0, 1.5, 4};
constexpr int kCorrections = 2;

// The estimate knows nothing of machines, so other columns must promise at least this much.
constexpr double kLeastGain = 0.03;

using Pods = std::vector<Window>;  // the cells that each owns, column after column

// Closes in on the least limit at which `enough(limit)` holds.
template <class Enough>
double least_limit(double low, double high, int halvings, Enough enough) {
  for (int halving = 0; halving < halvings; ++halving) {
    const double limit = (low + high) / 2;
    (enough(limit) ? high : low) = limit;
  }
  return high;
}

// The parts + 1 ends of runs from `begin`, each as long as `fits(part, from, to)` allows. The last
// is `end` if they all fit.
template <class Fits>
std::vector<Index> longest_runs(Index begin, Index end, int parts, Fits fits) {
  // Where rings span the whole grid, all cuts cost the same. Every part still gets some cells.
  const Index least = (end - begin) / (4 * parts);
  std::vector<Index> cuts{begin};
  for (int part = 0; part < parts; ++part) {
    const Index from = cuts.back();
    const Index most = end - (parts - 1 - part) * least;
    const auto too_long = [&](Index to) { return !fits(part, from, to + 1); };
    // A run that reaches the grid's edge has no ring there, and may fit where shorter ones do not.
    cuts.push_back(most > from && too_long(most - 1) ? first_where(from + least, most, too_long)
                                                     : most);
  }
  return cuts;
}

// The ends of runs that cover [begin, end), with the least greatest `cost(part, from, to)`.
template <class Cost>
std::vector<Index> balanced_cuts(Index begin, Index end, int parts, Cost cost) {
  const auto cut_under = [&](double limit) {
    return longest_runs(begin, end, parts, [&](int part, Index from, Index to) {
      return cost(part, from, to) <= limit;
    });
  };
  double most = 0;
  for (int part = 0; part < parts; ++part) most = std::max(most, cost(part, begin, end));
  std::vector<Index> cuts = cut_under(
      least_limit(0, most + 1, 20, [&](double limit) { return cut_under(limit).back() == end; }));
  cuts.back() = end;
  return cuts;
}

// Adds the pods of one column. `cost` takes a pod's number and its cells.
template <class Cost>
void add_column(Pods& pods, const Window& column, int count, Cost cost) {
  const int first = static_cast<int>(pods.size());
  const std::vector<Index> rows =
      balanced_cuts(column.top, column.bottom, count, [&](int part, Index top, Index bottom) {
        return cost(first + part, column.rows_between(top, bottom));
      });
  for (int part = 0; part < count; ++part) {
    pods.push_back(column.rows_between(rows[part], rows[part + 1]));
  }
}

Window column_of(const Window& grid, Index left, Index right) {
  return {grid.top, left, grid.bottom, right};
}

// Whether `count` pods, numbered from `first`, can share a column with no cost over the limit.
template <class Cost>
bool fits(Window column, int first, int count, double limit, Cost cost) {
  for (int pod = first; pod + 1 < first + count; ++pod) {
    column.top = first_where(column.top, column.bottom, [&](Index row) {
      return cost(pod, column.rows_between(column.top, row + 1)) > limit;
    });
  }
  return column.empty() || cost(first + count - 1, column) <= limit;
}

Pods equal_columns(const Estimate& estimate, int across, int down) {
  const Window& grid = estimate.grid();
  const auto work = [&](int, const Window& owned) { return estimate.mean_work(owned); };
  const std::vector<Index> cuts = balanced_cuts(
      grid.left, grid.right, across,
      [&](int, Index left, Index right) { return work(0, column_of(grid, left, right)); });
  Pods pods;
  for (int at = 0; at < across; ++at) {
    add_column(pods, column_of(grid, cuts[at], cuts[at + 1]), down, work);
  }
  return pods;
}

// How many pods each column should have, from west to east, for the least greatest cost. That is
// known to be at most `most`.
template <class Cost>
std::vector<int> choose_columns(const Window& grid, int pods, double most, Cost cost) {
  int tallest = 1;
  while (tallest * tallest < 2 * pods) ++tallest;
  // How far east so many pods can reach, and how many of them are in their last column.
  std::vector<Index> reach(pods + 1, grid.left);
  std::vector<int> last(pods + 1, 1);
  const auto covers = [&](double limit) {
    for (int used = 1; used <= pods; ++used) {
      reach[used] = grid.left;
      const auto try_last = [&](int count) {
        const Index left = reach[used - count];
        const auto too_wide = [&](Index right) {
          return !fits(column_of(grid, left, right + 1), 0, count, limit, cost);
        };
        const Index best = std::max(reach[used], left);
        if (best < grid.right && too_wide(best)) return;
        const Index right = first_where(best, grid.right, too_wide);
        if (right <= reach[used]) return;
        reach[used] = right;
        last[used] = count;
      };
      // The last limit's choice is often the best again, and then rules out the others at once.
      try_last(last[used]);
      for (int count = 1; count <= std::min(tallest, used); ++count) try_last(count);
    }
    return reach[pods] == grid.right;
  };
  covers(least_limit(most / 2, most, 7, covers));
  std::vector<int> counts;
  for (int used = pods; used > 0; used -= last[used]) counts.insert(counts.begin(), last[used]);
  return counts;
}

// Columns with these numbers of pods, and the least greatest cost.
template <class Cost>
Pods cut_columns(const Window& grid, const std::vector<int>& counts, double most, Cost cost) {
  std::vector<int> firsts(counts.size());
  std::exclusive_scan(counts.begin(), counts.end(), firsts.begin(), 0);
  const auto cut_under = [&](double limit) {
    return longest_runs(grid.left, grid.right, static_cast<int>(counts.size()),
                        [&](int at, Index left, Index right) {
                          return fits(column_of(grid, left, right), firsts[at], counts[at], limit,
                                      cost);
                        });
  };
  std::vector<Index> cuts = cut_under(least_limit(
      most / 2, most, 9, [&](double limit) { return cut_under(limit).back() == grid.right; }));
  cuts.back() = grid.right;
  Pods pods;
  for (std::size_t at = 0; at < counts.size(); ++at) {
    add_column(pods, column_of(grid, cuts[at], cuts[at + 1]), counts[at], cost);
  }
  return pods;
}

// A way to cut the grid into pods.
struct Way {
  std::vector<int> counts;  // of pods in each column
  Pods pods;
  double time = std::numeric_limits<double>::infinity();  // of the slowest pod's epoch
};

void keep_faster(Way& best, const Estimate& estimate, const std::vector<int>& counts, Pods pods) {
  double time = 0;
  for (const Window& owned : pods) {
    time = std::max(time, estimate.epoch_time(owned).total);
    if (time >= best.time) return;
  }
  best = {counts, std::move(pods), time};
}

Way best_equal_columns(const Estimate& estimate, int pods) {
  Way best;
  for (int across = pods; across >= 1; --across) {
    if (pods % across != 0) continue;
    keep_faster(best, estimate, std::vector(across, pods / across),
                equal_columns(estimate, across, pods / across));
  }
  return best;
}

// The search can afford only a rough cost. Any cut of the grid into `known` pods bounds it.
Way best_uneven_columns(const Estimate& estimate, const Pods& known) {
  Way best;
  for (const double penalty : kIdlePenalties) {
    const auto rough = [&](int, const Window& owned) {
      return estimate.mean_work(owned) + penalty * estimate.work_to_north_and_south(owned);
    };
    double most = 0;
    for (const Window& owned : known) most = std::max(most, rough(0, owned));
    const std::vector<int> counts =
        choose_columns(estimate.grid(), static_cast<int>(known.size()), most, rough);
    keep_faster(best, estimate, counts, cut_columns(estimate.grid(), counts, most, rough));
  }
  return best;
}

// Moves the cuts, as if each pod's work would go on taking the time that it takes now.
Way corrected(const Estimate& estimate, Way way) {
  Pods pods = way.pods;
  for (int correction = 0; correction < kCorrections; ++correction) {
    std::vector<double> paces;
    double longest = 0;
    for (const Window& owned : pods) {
      const double time = estimate.epoch_time(owned).stepping + 1;
      paces.push_back(time / (estimate.mean_work(owned) + 1));
      longest = std::max(longest, time);
    }
    pods = cut_columns(estimate.grid(), way.counts, longest, [&](int pod, const Window& owned) {
      return paces[pod] * estimate.mean_work(owned);
    });
    keep_faster(way, estimate, way.counts, pods);
  }
  return way;
}

std::vector<PodPlan> plans_of(const Estimate& estimate, const Way& way) {
  std::vector<PodPlan> plans;
  for (const Window& owned : way.pods) plans.push_back(estimate.cut_into_strips(owned));
  return plans;
}

}  // namespace

std::vector<PodPlan> partition(const Problem& problem, int pods, int workers_per_pod,
                               const Rhythm& rhythm) {
  const Estimate estimate(problem, workers_per_pod, rhythm);
  const Way equal = corrected(estimate, best_equal_columns(estimate, pods));
  if (pods > kMostPodsToSearch) return plans_of(estimate, equal);
  const Way uneven = corrected(estimate, best_uneven_columns(estimate, equal.pods));
  return plans_of(estimate, uneven.time < (1 - kLeastGain) * equal.time ? uneven : equal);
}

std::vector<PodPlan> plain_partition(const Problem& problem, int pods, int workers_per_pod,
                                     const Rhythm& rhythm) {
  const Estimate estimate(problem, workers_per_pod, rhythm);
  return plans_of(estimate, best_equal_columns(estimate, pods));
}

}  // namespace flood
