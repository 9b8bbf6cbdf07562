#pragma once

#include "world/world.hpp"

namespace polder::sim {

// However the disks are parted after a run, those of crashed hosts included, at most one side can
// resume the job. Blank machines fill each side's gaps.
void require_one_side_at_most(const World& world, Random random);

}  // namespace polder::sim
