// How much of a host's processors a process may use.
#pragma once

#include <filesystem>
#include <optional>

namespace polder {

// The cores that this process may run on, or fewer if its control group has a quota. At least 1.
std::size_t usable_cores();

// In cores, the least quota of this process's control group and of those above it. /proc and /sys
// are looked for under `root`.
std::optional<double> cpu_quota(const std::filesystem::path& root = "/");

}  // namespace polder
