// What a finished job had read. The same command is another job once any of that has changed, as
// when a feed has brought the next day's rain. Both calls block.
#pragma once

#include <filesystem>

#include "agent/inputs/ledger.hpp"

namespace polder::inputs {

// In a machine's folder. Throws std::system_error.
void keep_finished_inputs(const std::filesystem::path& directory, const Ledger& ledger);

// The name of one of those that has changed. None also if this machine kept no list.
std::optional<std::string> find_changed_input(const std::filesystem::path& directory);

}  // namespace polder::inputs
