#pragma once

#include <string_view>

namespace polder {

// A printed line that ends with this loses it, and gets no newline. It is for the last bytes of an
// MPI program's output, which need not be text.
inline constexpr std::string_view kOpenEnd = "\x89polder open end\x1a";

}  // namespace polder
