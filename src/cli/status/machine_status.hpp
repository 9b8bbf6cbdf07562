// How one machine stands: its last report, and what has become of the process that wrote it.
#pragma once

#include "agent/host.hpp"
#include "agent/output/report.hpp"

namespace polder {

// A stand-in removes this only once it has heard of its agent's end.
inline constexpr const char* kBookmarkFile = "bookmark";

struct MachineStatus {
  std::filesystem::path directory;
  AgentReport report;
  bool present = false;       // its agent exists, and has not left
  bool paused = false;        // by a signal
  bool exiting = false;       // it has left or was killed, but may still write to its disk
  bool out_of_reach = false;  // its stand-in has not heard of it for long, or has gone before it
  bool live = false;          // present, and neither evicted nor a spare that stays paused
};

// None without a report. Only the whole job's picture can tell whether it is `live`.
std::optional<MachineStatus> read_machine_status(const std::filesystem::path& directory);

// Of a folder's lock.
struct Holder {
  pid_t pid = 0;
  ProcessState state = ProcessState::kUnseen;
};

// For one who knows these already.
MachineStatus status_of(const std::filesystem::path& directory, AgentReport report,
                        std::optional<Holder> holder);

// Whether a process that is not dying has the directory's lock.
bool is_in_use(const std::filesystem::path& directory);

// Whether a job that has ended should wait for this machine, before it says what is left.
bool is_winding_up(const MachineStatus& machine);

// And whether for as long as a slow reader or a slow disk takes.
bool is_still_writing(const MachineStatus& machine);

// A root that is interrupted notes which lines it has printed, so that a resume repeats none. It is
// killed only after that, or after so long on a disk that hangs.
bool has_lines_to_note(const MachineStatus& machine);
inline constexpr Duration kLastWords = std::chrono::seconds(30);

}  // namespace polder
