// What a launcher can see of folders that have no agent, in the form in which the planner takes it.
// No file's content is verified. All calls block.
#pragma once

#include <filesystem>

#include "protocol/messages/records.hpp"

namespace polder {

// It is named after the folder.
Volunteer inspect_disk(const std::filesystem::path& disk);

// The machines' folders in a launcher's --dir, and then the archive, unless that is empty.
std::vector<Volunteer> inspect_local_disks(const std::filesystem::path& directory,
                                           const std::filesystem::path& archive);

}  // namespace polder
