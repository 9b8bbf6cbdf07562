#pragma once

#include <filesystem>

namespace polder {

bool is_on_a_file_server(const std::filesystem::path& path);

}  // namespace polder
