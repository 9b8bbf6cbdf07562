// Runs each command of system() once, and to its end.
//
// A *minder* runs it, in a session of its own. So it outlives its worker, whether a stop, a drain
// or a rollback ends that. The minder writes the result into a *ticket* among the notes, from where
// the minder of a replay takes it.
#pragma once

#include "image/files/notebooks.hpp"

namespace polder::image {

inline constexpr const char* kMinderOption = "--mind-command";

// The real paths of what that command's processes have written, made or removed so far.
std::set<std::string> names_on_ticket(const std::string& ticket);

void tell_of_files_on(const std::string& ticket);  // the agent
// Those of this rank that have gone on in the background without an agent to hear them.
void tell_of_unheard_commands(Notebooks& books);

// In the notebook of commands, for this rank's present batch.
std::string name_of_ticket(const Author& author);

// The command's status, or none if it was begun and cut short. An empty file is a fresh ticket.
std::optional<long> run_command(const Change& command, const std::string& ticket,
                                core::Worker& worker);
long run_command(const Change& command);  // with no minder, for a program that runs by itself

// The minder's `main`.
int mind_command(const std::string& ticket, const std::string& folder, const std::string& line);

// Throws UsageError if a minder has died before all that its command left running had ended.
void require_no_command_cut_short(Notebooks& books, bool awaits_them = false);

}  // namespace polder::image
