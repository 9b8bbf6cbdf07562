// A relay's part in choosing its agent's folder, and in noting whose that is.
#pragma once

#include <filesystem>

#include "cli/remote/transport/order.hpp"

namespace polder::remote {

// Throws UsageError if the host would begin a saved job anew.
void require_saved_file(const Order& order);

// Ends this host's agents of the runs that the order replaces. If the user has stopped such a run
// meanwhile, returns the report that says so.
std::optional<std::string> end_earlier_runs(const Order& order);

std::filesystem::path claim_disk_for(const Order& order);

// The user may have meant to resume one of them. The line is no reason to give up the run.
void mention_other_saves(const Order& order, const std::filesystem::path& disk, int messages);

// Copies the lines that the job's other folders keep, since no agent may come to those.
void gather_kept_lines(const Order& order, const std::filesystem::path& disk);

// Once the agent's run has started.
void note_start_on(const std::filesystem::path& disk, const Order& order);

}  // namespace polder::remote
