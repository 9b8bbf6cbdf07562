#include "stencil/cuts.hpp"

#include <cmath>
#include <numeric>

#include "model/errors.hpp"

namespace polder::stencil {
namespace {

// A move costs bytes, and cannot gain more than the error that it mends.
constexpr double kTolerableError = 0.01;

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

}  // namespace

Cuts::Cuts(const Grid& grid, const Teams& teams)
    : grid_(grid), teams_(&teams), boxes_(teams.count()) {
  state_.aims.resize(teams.count());
  aim({{grid.bounds}}, std::vector<double>(teams.count(), 1));
  state_.cuts = state_.aims;
  share_out(root());
}

void Cuts::aim(std::vector<Load> loads, std::span<const double> speeds) {
  place(root(), std::move(loads), speeds);
}

void Cuts::swing(Index distance) {
  for (std::size_t team = 1; team < teams_->count(); ++team) {
    const Cut& aim = state_.aims[team];
    Cut& cut = state_.cuts[team];
    const Index low = aim.at - distance / 2;
    const Index high = low + distance;
    if (cut.axis != aim.axis || std::abs(cut.at - aim.at) > 2 * distance) {
      cut = {aim.axis, state_.swings_forward ? high : low};
    } else {
      cut.at = state_.swings_forward ? std::max(cut.at + distance, high)
                                     : std::min(cut.at - distance, low);
    }
  }
  state_.swings_forward = !state_.swings_forward;
  share_out(root());
}

Cuts Cuts::among(const Teams& more) const {
  Cuts cuts = *this;
  cuts.boxes_.assign(more.count(), {});
  for (std::size_t team = 0; team < teams_->count(); ++team) {
    cuts.boxes_[more.team_of(teams_->captain(team))] = boxes_[team];
  }
  return cuts;
}

void Cuts::restore(State state) {
  POLDER_ASSERT(state.cuts.size() == teams_->count() && state.aims.size() == teams_->count());
  state_ = std::move(state);
  share_out(root());
}

std::size_t Cuts::middle_of(const Branch& branch) const {
  const int first_pod = teams_->pod(branch.first);
  const int pods = teams_->pod(branch.end - 1) + 1 - first_pod;
  if (pods == 1) return std::midpoint(branch.first, branch.end);
  std::size_t middle = branch.first;
  while (teams_->pod(middle) < first_pod + pods / 2) ++middle;
  return middle;
}

std::array<Cuts::Branch, 2> Cuts::halves(const Branch& branch, std::span<const Cut> cuts) const {
  const std::size_t middle = middle_of(branch);
  std::array halves{Branch{branch.first, middle, branch.box},
                    Branch{middle, branch.end, branch.box}};
  halves[0].box.end[cuts[middle].axis] = cuts[middle].at;
  halves[1].box.begin[cuts[middle].axis] = cuts[middle].at;
  for (Branch& half : halves) half.box = overlap(half.box, branch.box);
  return halves;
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

void Cuts::place(const Branch& branch, std::vector<Load> loads, std::span<const double> speeds) {
  if (branch.end - branch.first == 1 || branch.box.empty()) return;
  const std::size_t middle = middle_of(branch);
  const auto speed_until = [&](std::size_t end) {
    return std::accumulate(speeds.data() + branch.first, speeds.data() + end, 0.0);
  };
  Cut& cut = state_.aims[middle];
  Profiles profiles;
  for (std::size_t axis = grid_.first_axis; axis < 3; ++axis) {
    profiles.at(axis) = work_before(branch.box, axis, loads);
  }
  const std::size_t axis = choose_axis(profiles, cut);
  const std::vector<double>& work = profiles.at(axis);
  const double due = work.back() * speed_until(middle) / speed_until(branch.end);
  const auto error = [&](double before) { return std::abs(before - due); };

  const Index old = cut.at - branch.box.begin[axis];
  if (axis != cut.axis || old < 0 || old >= std::ssize(work) ||
      error(work[old]) > kTolerableError * std::min(due, work.back() - due)) {
    cut = {axis,
           branch.box.begin[axis] + (std::ranges::min_element(work, {}, error) - work.begin())};
  }
  for (const Branch& half : halves(branch, state_.aims))
    place(half, loads_in(half.box, loads), speeds);
}

void Cuts::share_out(const Branch& branch) {
  if (branch.end - branch.first == 1) {
    boxes_[branch.first] = branch.box;
    return;
  }
  for (const Branch& half : halves(branch, state_.cuts)) share_out(half);
}

}  // namespace polder::stencil
