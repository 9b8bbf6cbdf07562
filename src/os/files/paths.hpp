#pragma once

#include <algorithm>
#include <filesystem>

namespace polder {

// Or is that folder. It goes by the names alone.
inline bool lies_in(const std::filesystem::path& path, const std::filesystem::path& folder) {
  return !folder.empty() && std::ranges::mismatch(folder, path).in1 == folder.end();
}

}  // namespace polder
