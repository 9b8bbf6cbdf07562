// What the disks tell of files, for those who decide about them.
#pragma once

#include "files/changes/replay_policy.hpp"

namespace polder::changes {

const FileFacts& facts_on_disks();

// Its files belong together, and it orders their changes itself, by locks.
bool is_of_sqlite(std::string name);

// Whether it is a file or a folder of an array that the job has written, and that is still there.
bool is_needed_by_zarr_array(std::uint64_t job, const std::string& name);

}  // namespace polder::changes
