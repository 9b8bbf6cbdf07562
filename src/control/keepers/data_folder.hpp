// Where a keeper's etcd has its data. That lasts for one run, and is never synced.
#pragma once

#include <filesystem>

namespace polder::control {

// Inside `control`, unless that is on a file server, whose stall would stop all keepers at once.
// Then it is in a folder of this user's under TMPDIR, if that is local and has the room.
std::filesystem::path choose_data_folder(const std::filesystem::path& control);

}  // namespace polder::control
