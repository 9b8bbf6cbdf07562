#include "stencil/first_active_steps.hpp"

namespace polder::stencil {

Box3 Blocks::over(const Box3& cells) const {
  Box3 blocks;
  if (cells.empty()) return blocks;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    blocks.begin[axis] = floor_of(cells.begin[axis], size_[axis]);
    blocks.end[axis] = ceiling_of(cells.end[axis], size_[axis]);
  }
  return blocks;
}

Box3 Blocks::cells_of(const Box3& blocks) const {
  Box3 cells = blocks;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    cells.begin[axis] *= size_[axis];
    cells.end[axis] *= size_[axis];
  }
  return cells;
}

FirstActiveSteps::FirstActiveSteps(const Grid& grid, const Box3& covered,
                                   std::span<const Point3> moving, Index steps)
    : blocks_(grid), covered_(covered), first_steps_(covered.size(), kNever), steps_(steps) {
  if (std::ssize(moving) == covered.size()) first_steps_.clear();
  if (moving.empty() || all_move()) return;
  for (const Point3& block : moving) {
    if (covered.contains(block)) first_steps_[ordinal_in(covered, block)] = 0;
  }
  for (std::size_t axis = grid.first_axis; axis < 3 && steps > 0; ++axis) spread(axis, grid.reach);
}

// A change needs as many steps as its longest way along any one axis.
void FirstActiveSteps::spread(std::size_t axis, Index reach) {
  const Index length = blocks_.size()[axis];
  const Index radius = ceiling_of(steps_ * reach, length);
  Index stride = 1;
  for (std::size_t inner = axis + 1; inner < 3; ++inner) stride *= covered_.extent(inner);
  const std::vector<std::int32_t> before = first_steps_;
  Index at = 0;
  for_each_point(covered_, [&](const Point3& block) {
    Index first_step = before[at];
    for (Index away = 1; away <= radius && first_step > 0; ++away) {
      const Index delay = (away - 1) * length / reach;
      if (delay >= first_step) break;
      const auto reach_from = [&](Index other) {
        first_step = std::min(first_step, std::max<Index>(delay, before[other]));
      };
      if (block[axis] - away >= covered_.begin[axis]) reach_from(at - away * stride);
      if (block[axis] + away < covered_.end[axis]) reach_from(at + away * stride);
    }
    first_steps_[at++] = static_cast<std::int32_t>(first_step);
  });
}

bool FirstActiveSteps::any_moves(const Box3& box, Index step) const {
  if (first_steps_.empty()) return true;
  bool moves = false;
  for_each_point(blocks_.over(overlap(box, blocks_.cells_of(covered_))),
                 [&](const Point3& block) { moves = moves || (*this)[block] <= step; });
  return moves;
}

void FirstActiveSteps::find_moving(const Box3& box, Index step, std::vector<Box3>& parts) const {
  parts.clear();
  if (first_steps_.empty()) return parts.push_back(box);
  const Box3 blocks = blocks_.over(box);
  for_each_row(blocks, [&](const Point3& first) {
    const std::int32_t* row = &(*this)[first];
    for (Index at = 0; at < blocks.extent(2); ++at) {
      const Index begin = at;
      while (at < blocks.extent(2) && row[at] <= step) ++at;
      if (at == begin) continue;
      const Box3 run = intersection(
          box, blocks_.cells_of(Box3{plus(first, {0, 0, begin}), plus(first, {1, 1, at})}));
      // A kernel is fastest on large boxes, so a run joins the one above it if they are alike.
      const auto above = std::ranges::find_if(parts, [&](const Box3& part) {
        return part.begin[0] == run.begin[0] && part.end[1] == run.begin[1] &&
               part.begin[2] == run.begin[2] && part.end[2] == run.end[2];
      });
      above == parts.end() ? parts.push_back(run) : static_cast<void>(above->end[1] = run.end[1]);
    }
  });
}

double FirstActiveSteps::moving_share(const Box3& box) const {
  if (first_steps_.empty() || box.empty()) return 1;
  const Index steps = std::max<Index>(steps_, 1);
  double moving = 0;
  for_each_point(blocks_.over(box), [&](const Point3& at) {
    const Index cells = intersection(box, blocks_.cells_of(at)).size();
    moving += static_cast<double>(cells * std::max<Index>(0, steps - (*this)[at]));
  });
  return moving / static_cast<double>(steps) / static_cast<double>(box.size());
}

}  // namespace polder::stencil
