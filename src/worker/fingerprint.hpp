// Short digests, for noticing that two workers or two runs differ.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

namespace polder::worker {

std::uint64_t mix(std::uint64_t fingerprint, std::string_view more);

// Declares an input to the agent. Returns a digest of the version that the job goes by, if it is a
// file and there is an agent. Throws UsageError.
std::string version_of_input(const std::filesystem::path& path);

}  // namespace polder::worker
