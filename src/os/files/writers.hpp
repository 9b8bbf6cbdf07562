#pragma once

#include <filesystem>

namespace polder {

// By any process of this host. False on a network file system, which cannot tell.
bool is_open_for_writing(const std::filesystem::path& path);

}  // namespace polder
