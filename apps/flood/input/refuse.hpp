#pragma once

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <string_view>

#include "core/problem.hpp"

namespace flood {

// Stops at a user's mistake. `place` is a file, with its line where there is one.
template <class... Arguments>
[[noreturn]] void refuse(std::string_view place, fmt::format_string<Arguments...> format,
                         Arguments&&... arguments) {
  throw InputError(
      fmt::format("{}: {}", place, fmt::format(format, std::forward<Arguments>(arguments)...)));
}

}  // namespace flood
