// Only its source can show that a loop of C or C++ has no way out but its end, as OldExits needs.
#pragma once

#include <string>

#include "polder/core.hpp"

namespace polder::worker {

// Of the text from the loop's line on. Any doubt, as about a macro, makes it false.
bool shows_no_jump(const std::string& source);

// False too if the source is not on this host, or is newer than the executable.
bool source_shows_no_jump(core::Site site);

}  // namespace polder::worker
