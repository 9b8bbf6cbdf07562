// A log in the launcher's --dir that tells which host has the latest version of each collected
// file.
#pragma once

#include <functional>

#include "cli/remote/roster.hpp"

namespace polder::remote {

// With no sync, and ignoring failures: each host tells all again in its first round and its last.
void append_versions(const std::filesystem::path& log, const Confirmed& confirmed);

// Leaves in the log only the latest version of each name in each job, and only if `stays` says so.
// Nobody may append meanwhile.
void sift_versions(const std::filesystem::path& log,
                   const std::function<bool(const Confirmed& owner, const SentFile&)>& stays);

}  // namespace polder::remote
