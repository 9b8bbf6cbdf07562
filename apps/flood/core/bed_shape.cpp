#include "core/bed_shape.hpp"

#include <algorithm>
#include <array>
#include <cmath>

#include "core/gaps.hpp"
#include "core/ground.hpp"
#include "core/scheme.hpp"

namespace flood {
namespace {

constexpr Index kCellsAtOnce = 1 << 18;

constexpr Index kLongestRamp = 32;
constexpr Index kTopCells = 4;  // over which a climb must level off

// A hollow that is shorter holds no still pool. Fast water skims it, if it is no deeper than this.
constexpr Index kShortestPool = 8;
constexpr float kSkimmedDepth = 0.15F;  // m

// A face that lies across a levee's side carries the river, and no overflow.
constexpr float kLeastSquaredWidth = 0.3F;

// Calls `action(some rows of the window, their bed and that of `reach` cells around them)`.
template <class Action>
void for_each_band(const Problem& problem, const Window& window, Index reach, Action action) {
  if (window.empty()) return;
  const Index rows = std::max(kCellsAtOnce / window.columns(), 2 * reach);
  std::vector<float> heights;
  for (Index top = window.top; top < window.bottom; top += rows) {
    const Window band = window.rows_between(top, top + rows);
    heights.assign(band.grown(reach).size(), kWall);
    const Plane<float> bed{heights.data(), band.grown(reach)};
    read_bed(problem, bed.part(problem.grid()));
    action(band, bed);
  }
}

// The lower ground that leads up to a cell.
struct Ramp {
  Index cells = 0;
  float height = 0;
  float rise = 0;  // the steepest mean, in each cell
};

Ramp ramp_to(const float* bed, Index onward, Index most_cells, float most_height = kWall) {
  Ramp ramp;
  for (Index cells = 1; cells <= most_cells; ++cells) {
    const float height = std::min(bed[0] - bed[-cells * onward], most_height);
    if (height < 0) break;
    ramp = {cells, std::max(ramp.height, height),
            std::max(ramp.rise, height / static_cast<float>(cells))};
  }
  return ramp;
}

// Whether the steepest climb to a cell ends there. The side of a valley or of a hill goes on
// rising, so its stair steps and spurs are no weirs.
bool is_top(const float* bed, Index along, Index aside) {
  float steepest = 0;
  float beyond = 0;
  for (const Index onward : {along, -along, aside, -aside}) {
    const float rise = ramp_to(bed, onward, kTopCells).rise;
    if (rise <= steepest) continue;
    steepest = rise;
    beyond = bed[onward] - bed[0];
  }
  return beyond < steepest / 2;
}

// Beside a bank, the climb onto a weir may point into the bank. The next cell of its top tells.
bool is_on_top(const float* sill, Index up, Index aside) {
  const float near = (sill[0] - sill[-up]) / 8;
  return std::ranges::any_of(std::array<Index, 3>{0, aside, -aside}, [&](Index to) {
    return std::abs(sill[to] - sill[0]) <= near && is_top(sill + to, up, aside);
  });
}

scheme::Crest crest_after(const float* bed, Index to_next, Index aside) {
  const Index up = bed[0] < bed[to_next] ? to_next : -to_next;
  const float* const sill = up > 0 ? bed + to_next : bed;
  if (bed[0] == bed[to_next] || *sill >= kWall || !is_on_top(sill, up, aside)) return {};
  const Ramp ramp = ramp_to(sill, up, kLongestRamp);
  // One way may lead off the crest's back, whose fall says nothing of its angle.
  const auto rise_from = [&](Index way) {
    return ramp_to(sill, way, kLongestRamp, ramp.height).rise;
  };
  const float askew = std::max(rise_from(aside), rise_from(-aside)) / ramp.rise;
  const float pool = static_cast<float>(std::min(ramp.cells, kShortestPool)) / kShortestPool;
  return {ramp.height - (1 - pool) * std::min(ramp.height, kSkimmedDepth),
          std::max(1 / (1 + askew * askew), kLeastSquaredWidth), up < 0};
}

// With no advection, water would lose no level as it speeds up into a gap. So a gap is a crest as
// high as its banks, for water from the nearer open ground.
scheme::Crest gap_between(const Gap& here, const Gap& next, std::int16_t Gap::*part) {
  scheme::Crest crest;
  Index nearest = kGapReach;
  for (const bool is_backward : {false, true}) {
    const Gap& gap = is_backward ? here : next;
    const Index cells = (gap.*part < 0) == is_backward ? gap.before : gap.beyond;
    if (gap.*part == 0 || cells == 0 || cells >= nearest) continue;
    nearest = cells;
    const float squared_width = static_cast<float>(gap.*part * gap.*part) /
                                static_cast<float>(gap.east * gap.east + gap.south * gap.south);
    crest = {gap.height, std::max(squared_width, kLeastSquaredWidth), is_backward};
  }
  return crest;
}

float pack_higher(const scheme::Crest& one, const scheme::Crest& other) {
  return scheme::pack_crest(other.height > one.height ? other : one);
}

}  // namespace

void read_chutes(const Problem& problem, const Plane<float>& chutes) {
  const auto most_fall = static_cast<float>(scheme::kSteepestBed * problem.cell_size);
  const auto chute_after = [&](const float* bed, Index to_next) {
    const float fall = bed[0] - bed[to_next];
    const float lead = fall > 0 ? bed[-to_next] - bed[0] : bed[2 * to_next] - bed[to_next];
    const float most = std::clamp(scheme::kMostSteepening * lead, 0.0F, most_fall);
    return std::clamp(fall, -most, most);
  };
  for_each_band(problem, chutes.window, 2, [&](const Window& band, const Plane<float>& bed) {
    for_each_cell(band, [&](Index row, Index column) {
      const float* const here = bed.at(row, column);
      *chutes.at(row, column) =
          scheme::pack_faces(chute_after(here, 1), chute_after(here, bed.stride));
    });
  });
}

void read_crests(const Problem& problem, const Plane<float>& crests) {
  constexpr Index kReach = std::max(kLongestRamp, kGapReach) + 1;
  for_each_band(problem, crests.window, kReach, [&](const Window& band, const Plane<float>& bed) {
    std::vector<Gap> found(band.grown(1).size());
    const Plane<Gap> gaps{found.data(), band.grown(1)};
    find_gaps(bed, static_cast<float>(problem.cell_size), gaps);
    for_each_cell(band, [&](Index row, Index column) {
      const float* const here = bed.at(row, column);
      const Gap* const gap = gaps.at(row, column);
      *crests.at(row, column) = scheme::pack_faces(
          pack_higher(crest_after(here, 1, bed.stride), gap_between(gap[0], gap[1], &Gap::east)),
          pack_higher(crest_after(here, bed.stride, 1),
                      gap_between(gap[0], gap[gaps.stride], &Gap::south)));
    });
  });
}

}  // namespace flood
