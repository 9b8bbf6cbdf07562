#pragma once

#include <string_view>

namespace polder {

// Files that people edit. Others among a program's arguments may be its output.
inline bool is_script(std::string_view name) {
  return name.ends_with(".py") || name.ends_with(".sh");
}

inline bool is_settings(std::string_view name) {
  return name.ends_with(".toml") || name.ends_with(".yaml") || name.ends_with(".yml");
}

}  // namespace polder
