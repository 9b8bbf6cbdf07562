// When a file's time stamps can be relied on to show its next change.
#pragma once

#include <chrono>
#include <filesystem>

namespace polder {

using FileTime = std::chrono::sys_time<std::chrono::nanoseconds>;

// How long after that stamp a change may get the same. Some file systems count in whole seconds, or
// in two.
std::chrono::nanoseconds tick_of(FileTime stamp);

// Whether a change from now on gets another stamp than that.
bool is_at_rest(FileTime stamp);

// A store through a mapping stamps a file only if its page is clean, so this has them written back.
// False where that does not help, as in memory, which the second call tells by itself.
bool make_stores_stamp(const std::filesystem::path& file);
bool can_stamp_stores(const std::filesystem::path& file);

}  // namespace polder
