#pragma once

#include "world/world.hpp"

namespace polder::sim {

// However the disks are parted after a run, those of crashed hosts included, at most one side can
// resume the job. Blank machines fill each side's gaps. A run that began again from the start, as
// `first_run` last did, is another job than the one before it, although it may have kept its id.
void require_one_side_at_most(const World& world, std::uint64_t first_run, Random random);

}  // namespace polder::sim
