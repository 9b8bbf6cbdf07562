// Which lines a run takes for printed as it begins.
#pragma once

#include "protocol/messages/records.hpp"

namespace polder {

// For a plan that has its origins. `last` is the record of the run that it goes on from.
// `is_changed` says that the program or its inputs may not be those of that run.
void choose_first_mark(const DiskRecord& last, bool is_changed, std::size_t seat_count, Plan& plan);

}  // namespace polder
