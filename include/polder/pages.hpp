// For a layer that saves a program's memory as it is, by address. See also polder/binding.hpp.
#pragma once

#include "polder/core.hpp"

#include <map>

namespace polder::core {

// Each save calls `list`, after the `fill` of keep_in_saves, and holds those bytes. They are whole
// pages, in order of address. Pages that are zero, or as in the last save, cost nothing.
void keep_pages_in_saves(Worker& worker, std::function<std::vector<Bytes>()> list);

// Copies the pages of the save that this worker starts from to their addresses. All that was listed
// must be mapped, writable and zero.
void load_saved_pages(Worker& worker);

// As from_worker::Unprinted.
void tell_of_unprinted(Worker& worker, std::string_view text, bool is_all);

// Several times a second, while the worker waits for a command. It then does not count as hung.
void tell_of_command(Worker& worker);

// Fails the job over something that the user can mend, and then resume it.
void report_obstacle(Worker& worker, std::string_view message);

// Gives up over an error that may be this machine's alone. The job fails if others meet it too.
void report_error(Worker& worker, std::string_view message);

// What the next `observe` will hand back. None if it will look afresh.
std::optional<std::vector<std::byte>> next_observed(Worker& worker);
// The last value that this worker has yet to be handed back.
std::optional<std::vector<std::byte>> last_observed(Worker& worker);

// Equal in runs that go the same way. Each run that observes afresh from its save on has a new one.
std::uint64_t timeline(Worker& worker);

// Whether that run of this job is neither this one, nor one that it goes on from.
bool is_of_other_history(Worker& worker, std::uint64_t run);

// The traces (model/traces.hpp) that any worker has left in the job's earlier runs.
std::map<std::string, std::string> earlier_traces(Worker& worker);

}  // namespace polder::core
