// What a worker must know to start from a job save of format 1.
#pragma once

#include "worker/arrays/catalog.hpp"

namespace polder::worker::format_1 {

// Such a save knows an input only by its names, its sizes and samples of 32 MiB in all.
bool is_same_input(const Declaration& saved, const Declaration& declared);

}  // namespace polder::worker::format_1
