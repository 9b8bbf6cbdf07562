// What the notes cannot vouch for themselves, since they may be deleted or left unwritten. So it is
// in the job's record, which a resume always has. See journal/lost-notes.md.
#pragma once

#include "model/errors.hpp"
#include "os/files/file_stamp.hpp"

namespace polder {
struct Plan;
}

namespace polder::changes {

// Entries of the record, with a run as their version.
inline constexpr const char* kHasLogsEntry = "files.logs";
inline constexpr const char* kHasSharedLogsEntry = "files.shared_logs";
inline constexpr const char* kLacksNotesEntry = "files.unnoted";

struct JobFacts {
  FileTime began;  // or long before, if an earlier release began it
  bool has_logs = false;
  bool has_shared_logs = false;
  bool lacks_notes = false;  // some could not be written, since the run that took the save began
};

// Fails the job, but even one with no save is then resumed, since a new one would write its rows
// again.
struct NotesAreLost : UsageError {
  using UsageError::UsageError;
};

JobFacts facts_in(const Plan& plan);  // as of the earlier runs

// Does nothing to the plan of a resume.
void note_beginning(Plan& plan, FileTime now);

}  // namespace polder::changes
