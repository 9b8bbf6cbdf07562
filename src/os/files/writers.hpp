#pragma once

#include <filesystem>
#include <optional>

namespace polder {

// On this host. None where that cannot be told, as on a network file system.
std::optional<bool> ask_for_writer(const std::filesystem::path& path);

inline bool is_open_for_writing(const std::filesystem::path& path) {
  return ask_for_writer(path).value_or(false);
}

}  // namespace polder
