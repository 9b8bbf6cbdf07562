// A relay's part in choosing its agent's folder, and in noting whose that is.
#pragma once

#include <filesystem>

#include "cli/remote/transport/order.hpp"

namespace polder::remote {

// Throws UsageError if the host would begin a saved job anew.
void require_saved_file(const Order& order);

std::filesystem::path claim_disk_for(const Order& order);

// The user may have meant to resume one of them. The line is no reason to give up the run.
void mention_other_saves(const Order& order, const std::filesystem::path& disk, int messages);

// Once the agent's run has started.
void note_start_on(const std::filesystem::path& disk, const Order& order);

}  // namespace polder::remote
