// The control groups that limit this process.
#pragma once

#include <filesystem>
#include <vector>

namespace polder {

// The folders of this process's group and of all above it, in version 2 of control groups and in
// version 1's tree for `controller`, such as "cpu". /proc and /sys are looked for under `root`.
std::vector<std::filesystem::path> control_group_folders(const std::string& controller,
                                                         const std::filesystem::path& root = "/");

}  // namespace polder
