// A record of what a process has done when, from which bench/critical-path tells what a job has
// waited for. It is kept only if POLDER_TIMELINE names a folder, since it grows by some kilobytes a
// second. journal/stencil-critical-path.md has what it showed.
//
// A line has the time of day, the CPU time of its thread and of its process, all in microseconds,
// and then what has just ended.
#pragma once

#include <fmt/core.h>

#include <string_view>

namespace polder::timeline {

// For the thread that writes all lines. The file's name begins with `role`.
void open(std::string_view role);
bool is_open();
void write(std::string_view event);

template <class... Values>
void note(fmt::format_string<Values...> format, Values&&... values) {
  if (is_open()) write(fmt::format(format, std::forward<Values>(values)...));
}

// What all of the machine's cores have done so far, as /proc/stat has it.
void note_cores();

}  // namespace polder::timeline
