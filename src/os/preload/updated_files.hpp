// A file that is opened to read and write is an input until something is written to it. So this
// library stands in for the calls that write through a descriptor, and tells the agent before the
// first. See files/inputs/checker_of_updates.cpp.
#pragma once

#include <cstdio>

namespace polder::preload {

// `is_diverted` if the descriptor leads to a guard's stand-in, whose bytes may reach the file
// later.
void watch_for_writes(int descriptor, int folder, const char* path, bool is_diverted);

// Before bytes are put into a stream, which it returns.
FILE* written(FILE* stream);

// Of every opening. A save asks whether the descriptor has written since.
void note_opening(int descriptor, int flags);

}  // namespace polder::preload
