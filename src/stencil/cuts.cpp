#include "stencil/cuts.hpp"

#include <cmath>
#include <limits>
#include <numeric>
#include <ranges>
#include <tuple>

#include "model/errors.hpp"

namespace polder::stencil {
namespace {

// A move costs bytes, and cannot gain more than the error that it mends.
constexpr double kTolerableError = 0.02;

// Turning a cut moves half of its cells, so it is done only for a much better shape.
constexpr double kWorthTurning = 2.5;

// Long rows step fastest, which matters most in three dimensions, where they are short.
constexpr std::array kRowPreference{1.4, 1.1};

// The work that comes before each place along the axis, from the box's begin to its end.
std::vector<double> work_before(const Box3& box, std::size_t axis, std::span<const Load> loads) {
  std::vector<double> work(box.extent(axis) + 2);
  for (const Load& load : loads) {
    const Index cross_section = load.box.size() / load.box.extent(axis);
    const double slab = load.weight * static_cast<double>(cross_section);
    work[load.box.begin[axis] - box.begin[axis] + 1] += slab;
    work[load.box.end[axis] - box.begin[axis] + 1] -= slab;
  }
  work.pop_back();
  std::partial_sum(work.begin(), work.end(), work.begin());
  std::partial_sum(work.begin(), work.end(), work.begin());
  return work;
}

std::vector<Load> loads_in(const Box3& box, std::span<const Load> loads) {
  std::vector<Load> inside;
  for (const Load& load : loads) {
    const Box3 part = intersection(box, load.box);
    if (!part.empty()) inside.push_back({part, load.weight});
  }
  return inside;
}

std::pair<Box3, Box3> halves(const Box3& box, const Cuts::Cut& cut) {
  Box3 low = box;
  Box3 high = box;
  low.end[cut.axis] = high.begin[cut.axis] = cut.at;
  return {overlap(low, box), overlap(high, box)};
}

}  // namespace

double work_of(std::span<const Load> loads) {
  double work = 0;
  for (const Load& load : loads) work += load.weight * static_cast<double>(load.box.size());
  return work;
}

Cuts::Cuts(const Grid& grid, const Teams& teams, std::span<const std::size_t> starts)
    : grid_(grid), parts_(starts.size() - 1) {
  state_.aims.resize(parts_, {grid.first_axis});
  state_.cuts = state_.aims;
  halve(teams, starts, 0, parts_);
}

void Cuts::halve(const Teams& teams, std::span<const std::size_t> starts, std::size_t first,
                 std::size_t end) {
  if (end - first == 1) return;
  const std::size_t middle =
      std::ranges::lower_bound(starts, teams.middle(starts[first], starts[end])) - starts.begin();
  halvings_.push_back({first, middle, end});
  halve(teams, starts, first, middle);
  halve(teams, starts, middle, end);
}

Cuts Cuts::of_each_team(const Grid& grid, const Teams& teams) {
  std::vector<std::size_t> starts(teams.count() + 1);
  std::iota(starts.begin(), starts.end(), 0);
  return {grid, teams, starts};
}

Cuts Cuts::equal(const Grid& grid, const Teams& teams) {
  Cuts cuts = of_each_team(grid, teams);
  cuts.aim(grid.bounds, {Load{grid.bounds}}, std::vector<double>(teams.count(), 1), Axes::kMayTurn);
  cuts.jump();
  return cuts;
}

// A cut beside an empty box stays unplaced.
Cuts Cuts::between(const Grid& grid, const Teams& teams, std::vector<Box3> boxes) {
  Cuts cuts = of_each_team(grid, teams);
  for (const auto& [first, middle, end] : std::views::reverse(cuts.halvings_)) {
    for (std::size_t axis = grid.first_axis; axis < 3 && !boxes[first].empty(); ++axis) {
      if (boxes[first].end[axis] == boxes[middle].begin[axis])
        cuts.state_.aims[middle] = {axis, boxes[middle].begin[axis]};
    }
    boxes[first] = hull(boxes[first], boxes[middle]);
  }
  cuts.jump();
  return cuts;
}

// While a box has yet to be halved, it stands in the place of its first part.
void Cuts::aim(const Box3& whole, const std::vector<Load>& loads, std::span<const double> shares,
               Axes axes) {
  std::vector<Box3> boxes(parts_, whole);
  std::vector<std::vector<Load>> inside(parts_);
  inside[0] = loads_in(whole, loads);
  for (const auto& [first, middle, end] : halvings_) {
    const double low = std::reduce(shares.data() + first, shares.data() + middle);
    const double high = std::reduce(shares.data() + middle, shares.data() + end);
    Cut& cut = state_.aims[middle];
    if (!boxes[first].empty())
      cut = place(boxes[first], inside[first], low / (low + high), cut, axes);
    std::tie(boxes[first], boxes[middle]) = halves(boxes[first], cut);
    inside[middle] = loads_in(boxes[middle], inside[first]);
    inside[first] = loads_in(boxes[first], inside[first]);
  }
}

// A side at the grid's edge must stay there, as its team may have run ahead right up to it. So no
// other goes there.
void Cuts::creep(Index swing, Index most) {
  for (std::size_t part = 1; part < parts_; ++part) {
    const Cut& aim = state_.aims[part];
    Cut& cut = state_.cuts[part];
    const Index edge = grid_.bounds.end[cut.axis];
    if (cut.at <= 0 || cut.at >= edge) continue;
    cut.at =
        std::clamp(std::clamp<Index>(aim.at + swing, 1, edge - 1), cut.at - most, cut.at + most);
  }
}

Index Cuts::longest_way() const {
  Index longest = 0;
  for (std::size_t part = 1; part < parts_; ++part) {
    const Cut& cut = state_.cuts[part];
    if (cut.at <= 0 || cut.at >= grid_.bounds.end[cut.axis])
      return std::numeric_limits<Index>::max();
    longest = std::max(longest, std::abs(state_.aims[part].at - cut.at));
  }
  return longest;
}

std::vector<Box3> Cuts::boxes(const Box3& whole) const {
  std::vector<Box3> boxes(parts_, whole);
  for (const auto& [first, middle, end] : halvings_) {
    std::tie(boxes[first], boxes[middle]) = halves(boxes[first], state_.cuts[middle]);
  }
  return boxes;
}

void Cuts::restore(State state) {
  POLDER_ASSERT(state.cuts.size() == parts_ && state.aims.size() == parts_);
  state_ = std::move(state);
}

// A cut goes where the work is thinnest about its middle, as across a river in a wide, dry box.
std::size_t Cuts::choose_axis(const Profiles& profiles, const Cut& old) const {
  const auto appeal = [&](std::size_t axis) {
    const std::vector<double>& work = profiles.at(axis);
    const auto length = std::ranges::upper_bound(work, 0.6 * work.back()) -
                        std::ranges::upper_bound(work, 0.4 * work.back());
    return static_cast<double>(length) * (old.at >= 0 && axis == old.axis ? kWorthTurning : 1) /
           (axis == 2 ? kRowPreference.at(grid_.first_axis) : 1);
  };
  std::size_t best = grid_.first_axis;
  for (std::size_t axis = best + 1; axis < 3; ++axis) {
    if (appeal(axis) > appeal(best)) best = axis;
  }
  return best;
}

Cuts::Cut Cuts::place(const Box3& box, std::span<const Load> loads, double share, const Cut& old,
                      Axes axes) const {
  Profiles profiles;
  for (std::size_t axis = grid_.first_axis; axis < 3; ++axis) {
    if (axes != Axes::kStay || axis == old.axis) profiles.at(axis) = work_before(box, axis, loads);
  }
  const std::size_t axis =
      axes == Axes::kStay ? old.axis : choose_axis(profiles, axes == Axes::kMayTurn ? old : Cut{});
  const std::vector<double>& work = profiles.at(axis);
  const double due = work.back() * share;
  const auto error = [&](double before) { return std::abs(before - due); };

  const Index was = old.at - box.begin[axis];
  if (axes == Axes::kStay && was >= 0 && was < std::ssize(work) &&
      error(work[was]) <= kTolerableError * std::min(due, work.back() - due)) {
    return old;
  }
  auto best = std::lower_bound(work.begin(), work.end() - 1, due);
  if (best != work.begin() && error(best[-1]) <= error(*best)) --best;
  return {axis, box.begin[axis] + (best - work.begin())};
}

}  // namespace polder::stencil
