// `polder name-frames`: turns a worker's stack into functions and lines, for its agent.
#pragma once

#include <string>
#include <vector>

namespace polder {

// As they follow the mark in model/stack_lines.hpp. Threads at the same place are printed once.
int print_named_frames(const std::vector<std::string>& frames);

}  // namespace polder
