// Polder has no store behind an address such as s3://bucket/key. Taken for a path, it would fill a
// local folder that nobody looks in. So whatever takes a path from a user asks here first.
#pragma once

#include <filesystem>
#include <string>

namespace polder {

// The cause and the remedy if that is an address, or else empty. It serves as a check of CLI11.
std::string refusal_of_address(const std::string& path);

// Returns its argument. Throws UsageError for an address.
const std::filesystem::path& local_path(const std::filesystem::path& path);

}  // namespace polder
