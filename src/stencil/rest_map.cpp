#include "stencil/rest_map.hpp"

#include <ranges>

namespace polder::stencil {

RestMap::RestMap(const Grid& grid)
    : grid_(grid), block_size_(grid.first_axis == 0 ? Point3{8, 8, 32} : Point3{1, 32, 32}) {}

Box3 RestMap::blocks_over(const Box3& cells) const {
  Box3 blocks;
  if (cells.empty()) return blocks;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    blocks.begin[axis] = cells.begin[axis] / block_size_[axis];
    blocks.end[axis] = ceiling_of(cells.end[axis], block_size_[axis]);
  }
  return blocks;
}

Box3 RestMap::cells_of(const Box3& blocks) const {
  Box3 cells = blocks;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    cells.begin[axis] *= block_size_[axis];
    cells.end[axis] *= block_size_[axis];
  }
  return cells;
}

void RestMap::cover(const Box3& cells) {
  const Box3 covered = blocks_over(cells);
  if (covered == covered_) return;
  std::vector<Block> blocks(covered.size());
  for_each_point(intersection(covered, covered_),
                 [&](const Point3& block) { blocks[ordinal_in(covered, block)] = (*this)[block]; });
  covered_ = covered;
  blocks_ = std::move(blocks);
}

void RestMap::forget(const Box3& cells) {
  for_each_point(blocks_over(cells),
                 [&](const Point3& block) { (*this)[block].is_known_to_rest = false; });
}

// Whether any cell can rest.
bool RestMap::begin(const Survey& survey) {
  steps_ = survey.steps;
  all_move_ = !survey.rules.rests;
  for (Block& block : blocks_) block.onset = kNever;
  return !all_move_;
}

void RestMap::survey_box(const Survey& survey, const Box3& box, Threads& threads) {
  constexpr Index kBlocksTogether = 256;
  if (!begin(survey)) return;
  const std::vector<Box3> bands = bands_of(blocks_over(box), kBlocksTogether);
  threads.for_each(bands.size(), [&](std::size_t band) {
    for_each_point(bands[band], [&](const Point3& at) {
      Block& block = (*this)[at];
      if (block.is_known_to_rest) return;
      const Box3 cells = intersection(box, cells_of({at, plus(at, {1, 1, 1})}));
      block.is_known_to_rest = survey.rules.rests(survey.canvas.slice(cells));
      block.is_known_to_rest ? survey.canvas.mirror(cells) : static_cast<void>(block.onset = 0);
    });
  });
  finish(survey);
}

// Flights share blocks, so each first gathers its own findings.
void RestMap::survey_staircases(const Survey& survey, std::span<const Box3> flights,
                                Threads& threads) {
  if (!begin(survey)) return;
  std::vector<std::vector<Point3>> moving(flights.size());
  threads.for_each(flights.size(), [&](std::size_t flight) {
    for_each_point(blocks_over(flights[flight]), [&](const Point3& at) {
      const Box3 cells = intersection(flights[flight], cells_of({at, plus(at, {1, 1, 1})}));
      if ((*this)[at].is_known_to_rest) return;
      if (survey.rules.rests(survey.canvas.slice(cells)) && survey.canvas.is_mirrored(cells))
        return;
      moving[flight].push_back(at);
    });
  });
  for (const Point3& at : std::views::join(moving)) (*this)[at].onset = 0;
  finish(survey);
}

void RestMap::finish(const Survey& survey) {
  for (const Box3& box : survey.stirred) {
    for_each_point(blocks_over(overlap(box, survey.canvas.cells())),
                   [&](const Point3& at) { (*this)[at].onset = 0; });
  }
  for (std::size_t axis = grid_.first_axis; axis < 3; ++axis) spread_onsets(axis);
  for (Block& block : blocks_) {
    if (block.onset < steps_) block.is_known_to_rest = false;
  }
}

// A change needs as many steps as its longest way along any one axis.
void RestMap::spread_onsets(std::size_t axis) {
  const Index radius = ceiling_of(std::max<Index>(steps_, 1) * grid_.reach, block_size_[axis]);
  Index stride = 1;
  for (std::size_t inner = axis + 1; inner < 3; ++inner) stride *= covered_.extent(inner);
  const std::vector<Block> before = blocks_;
  Index at = 0;
  for_each_point(covered_, [&](const Point3& block) {
    Index onset = before[at].onset;
    for (Index away = 1; away <= radius; ++away) {
      const Index delay = (away - 1) * block_size_[axis] / grid_.reach;
      if (delay >= onset) break;
      const auto reach_from = [&](Index other) {
        onset = std::min(onset, std::max<Index>(delay, before[other].onset));
      };
      if (block[axis] - away >= covered_.begin[axis]) reach_from(at - away * stride);
      if (block[axis] + away < covered_.end[axis]) reach_from(at + away * stride);
    }
    blocks_[at++].onset = static_cast<std::int32_t>(onset);
  });
}

void RestMap::find_moving(const Box3& box, Index step, std::vector<Box3>& parts) const {
  parts.clear();
  if (all_move_) return parts.push_back(box);
  const Box3 blocks = blocks_over(box);
  for_each_row(blocks, [&](const Point3& first) {
    const Block* row = &(*this)[first];
    for (Index at = 0; at < blocks.extent(2); ++at) {
      const Index begin = at;
      while (at < blocks.extent(2) && row[at].onset <= step) ++at;
      if (at == begin) continue;
      const Box3 run =
          intersection(box, cells_of({plus(first, {0, 0, begin}), plus(first, {1, 1, at})}));
      // A kernel is fastest on large boxes, so a run joins the one above it if they are alike.
      const auto above = std::ranges::find_if(parts, [&](const Box3& part) {
        return part.begin[0] == run.begin[0] && part.end[1] == run.begin[1] &&
               part.begin[2] == run.begin[2] && part.end[2] == run.end[2];
      });
      above == parts.end() ? parts.push_back(run) : static_cast<void>(above->end[1] = run.end[1]);
    }
  });
}

double RestMap::moving_share(const Box3& box) const {
  if (all_move_ || box.empty()) return 1;
  const Index steps = std::max<Index>(steps_, 1);
  double moving = 0;
  for_each_point(blocks_over(box), [&](const Point3& at) {
    const Index cells = intersection(box, cells_of({at, plus(at, {1, 1, 1})})).size();
    moving += static_cast<double>(cells * std::max<Index>(0, steps - (*this)[at].onset));
  });
  return moving / static_cast<double>(steps) / static_cast<double>(box.size());
}

}  // namespace polder::stencil
