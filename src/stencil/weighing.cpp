#include "stencil/weighing.hpp"

#include <cmath>

namespace polder::stencil {
namespace {

constexpr Index kMostSamples = 16;  // in a part
constexpr double kMostCost = 64;
constexpr double kKeptInLeg = 0.6;  // of the times so far
constexpr double kLeastShare = 0.01;

// Their multiples spread evenly over a cube, and follow no row or column.
constexpr std::array kLeaps{0.5497004779, 0.6710436067, 0.8191725134};

double size_of(const Box3& box) { return static_cast<double>(box.size()); }

double cost_in(const Grid& grid, core::RawSlice part, const FirstActiveSteps& moving,
               const core::RawRules& rules) {
  const Blocks blocks(grid);
  const Box3 whole = part.box;
  double sum = 0;
  double count = 0;
  for (Index sample = std::min(kMostSamples, blocks.over(whole).size()); sample > 0; --sample) {
    Point3 cell = whole.begin;
    for (std::size_t axis = 0; axis < 3; ++axis) {
      const double place = std::fmod(static_cast<double>(sample) * kLeaps.at(axis), 1.0);
      cell[axis] += static_cast<Index>(place * static_cast<double>(whole.extent(axis)));
    }
    part.box = part.owned = intersection(whole, blocks.cells_of(blocks.over(box_of(cell))));
    if (!moving.any_moves(part.box, 0)) continue;
    const double cost = rules.cost(part);
    sum += cost >= 0 ? std::min(cost, kMostCost) : 1;  // also if it is no number
    ++count;
  }
  return count > 0 ? sum / count : 1;
}

}  // namespace

void Scales::weigh(const core::RawSlice& cells, const FirstActiveSteps& moving,
                   const core::RawRules& rules) {
  std::vector<Part> parts;
  for (const Box3& box : parts_of(grid_, cells.box)) {
    core::RawSlice slice = cells;
    slice.box = box;
    Part& part = parts.emplace_back(box, moving.moving_share(box));
    if (!rules.cost || box.empty()) continue;
    if (part.moving > 0) part.guess = cost_in(grid_, slice, moving, rules);
    for (const Part& old : parts_) {
      const double share = size_of(overlap(old.box, box)) / std::max(size_of(old.box), 1.0);
      part.cells += share * old.cells;
      part.seconds += share * old.seconds;
    }
  }
  box_ = cells.box;
  parts_ = std::move(parts);
}

// Among the parts that the box spans, the guess shares out the time.
void Scales::count(const Box3& box, Index cells, PaceMeter::Seconds time) {
  const auto moving_in = [&](const Part& part) {
    return size_of(overlap(part.box, box)) * std::max(part.moving, kLeastShare);
  };
  const std::scoped_lock lock(mutex_);
  double moving = 0;
  double guessed = 0;
  for (const Part& part : parts_) {
    moving += moving_in(part);
    guessed += moving_in(part) * std::max(part.guess, kLeastShare);
  }
  if (moving == 0) return;
  for (Part& part : parts_) {
    part.cells += static_cast<double>(cells) * moving_in(part) / moving;
    part.seconds += time.count() * moving_in(part) * std::max(part.guess, kLeastShare) / guessed;
  }
}

LoadReport Scales::report() {
  const std::scoped_lock lock(mutex_);
  double all = 0;  // by the guess, as is the next
  double timed = 0;
  double seconds = 0;
  for (const Part& part : parts_) {
    const double moving = part.moving * size_of(part.box);
    all += moving * part.guess;
    if (part.cells < 1) continue;
    timed += moving * part.guess;
    seconds += moving * part.seconds / part.cells;
  }
  const double unit = timed > all / 2 ? seconds / timed : 0;
  auto part = parts_.begin();
  const Activity activity = activity_by(grid_, box_, [&](const Box3& box) {
    part = std::ranges::find(part, parts_.end(), box, &Part::box);
    return part->moving *
           (unit > 0 && part->cells >= 1 ? part->seconds / part->cells / unit : part->guess);
  });
  for (Part& faded : parts_) {
    faded.cells *= kKeptInLeg;
    faded.seconds *= kKeptInLeg;
  }
  return {box_, activity, {}, static_cast<float>(unit)};
}

}  // namespace polder::stencil
