// What passes between the two ends of a connection to another host:
//
//   launcher -> stand-in -> ssh or srun -> relay -> agent
//
// The stand-in looks like a local agent to `polder status`, `stop` and `drain`. The agent writes
// only to its own disk, so it needs neither of them once it has started.
#pragma once

#include <array>
#include <set>
#include <variant>

#include "agent/output/report.hpp"
#include "agent/output/reporter.hpp"
#include "agent/output/result_delivery.hpp"
#include "cli/remote/roster.hpp"
#include "cli/remote/survey.hpp"

namespace polder::remote {

// The files of an agent's folder that the relay passes on as they grow.
enum class Stream : std::uint8_t { kOutput, kMessages, kEvents };
inline constexpr std::array kStreamFiles{"output", "messages", kHistoryFile};

// To the relay, first. It travels on standard input, so no shell sees the arguments, and no list
// of processes shows the key.
struct Order {
  std::string name;
  std::vector<std::string> flags;  // of its `polder run`, but for those that name files there
  std::vector<std::string> program;
  std::map<std::string, std::string> environment;
  std::string working_directory;
  std::string scratch;     // holds the folders of the host's agents
  std::string owner;       // as in Claimant
  std::string saved_file;  // within `scratch`: a host that lacks it would begin the job anew
  std::string key;
  std::string run;
  std::uint64_t workers_on_host = 0;
  std::string collect;           // empty for nothing
  std::string marker;            // a file in `collect`: a host that sees it shares that folder
  std::optional<JobId> new_job;  // that --start-over begins
  std::optional<JobId> job;      // these four as in Claimant
  std::vector<JobId> discarded;
  Fingerprint command;
  std::string former_owner;
  Circumstances circumstances;
  bool only_surveys = false;  // the relay answers with a Survey, and ends

  // The job that the run may go on with, and each --dir that it may have had.
  JobId former_job{};
  std::set<std::string> former_directories;

  // After a broken connection: the agent's folder, and how much of each stream has arrived.
  std::string disk;
  std::array<std::uint64_t, kStreamFiles.size()> offsets{};
  POLDER_FIELDS(name, flags, program, environment, working_directory, scratch, owner, saved_file,
                key, run, workers_on_host, collect, marker, former_job, former_directories, new_job,
                job, discarded, command, former_owner, circumstances, only_surveys, disk, offsets)
};

// To the relay, after the order: for the agent, or with SIGKILL for all its processes.
struct Signal {
  int number = 0;
  POLDER_FIELDS(number)
};

// To the relay, as lines are written, and every second. It sends only so much beyond `handled`.
struct Delivery {
  std::array<std::uint64_t, kStreamFiles.size()> handled{};
  std::uint64_t printed_bytes = 0;  // as in Receipt
  int error = 0;

  bool operator==(const Delivery&) const = default;
  POLDER_FIELDS(handled, printed_bytes, error)
};

// To the relay, for each FilePart, Inventory and Collected in turn. After a last part, the file is
// safe under its name.
struct PartReceipt {
  std::string failure;  // empty for none
  // Nothing was written, as the file there has the same inode number. It has a mark beside it now.
  bool may_be_the_original = false;
  std::set<std::string> lacking;  // of an Inventory
  POLDER_FIELDS(failure, may_be_the_original, lacking)
};

// To the relay, for Ended.
struct Farewell {
  POLDER_NO_FIELDS
};

using Request = std::variant<Signal, Delivery, PartReceipt, Farewell, HostRoster>;

// From the relay, before the agent starts, so that none can run unknown to its stand-in.
struct Placed {
  std::string disk;
  std::string ledger;  // of its collected files. Empty if it has none, or shares the folder
  std::optional<HostRoster> roster;  // of the last job that the host had
  POLDER_FIELDS(disk, ledger, roster)
};

struct Lines {
  Stream stream{};
  std::string text;
  std::string run;            // that printed them, if that is known
  std::uint64_t place = 0;    // in its output
  std::uint64_t skipped = 0;  // bytes before the text that the file no longer has
  JobId job{};                // of that run, if this tells it
  POLDER_FIELDS(stream, text, run, place, skipped, job)
};

inline constexpr std::array kPreviewEndings{".ovr", ".ovr.aux.xml", ".aux.xml", ".msk", ".msk.ovr"};

struct FilePart {
  std::string path;  // within the collected folder
  std::uint64_t offset = 0;
  std::string bytes;
  bool is_last = false;
  std::filesystem::file_time_type written;  // when the name came to have these bytes
  std::uint64_t inode = 0;
  bool is_apart = false;  // the sender has looked for the receiver's mark, and not found it
  std::vector<std::uint32_t> modes;          // of the collected folder, and for each name in `path`
  std::set<std::string> previews;            // those of kPreviewEndings that it has beside it
  std::map<std::string, std::string> links;  // among the folders in `path`: where each leads
  POLDER_FIELDS(path, offset, bytes, is_last, written, inode, is_apart, modes, previews, links)
};

// Each file that the host had when a round began has a receipt.
struct Collected {
  std::string ledger;                // which after a broken connection may not be the one in Placed
  std::optional<MachineId> at_work;  // then. None if the agent had ended
  ResultsRequest request;            // the agent's last before then
  std::optional<Check> check;
  POLDER_FIELDS(ledger, at_work, request, check)
};

// An AgentReport, as its file holds it.
struct Report {
  std::string content;
  POLDER_FIELDS(content)
};

// The last: the agent is gone, and all that it wrote has been passed on.
struct Ended {
  std::string complaint;    // if it could not be started
  std::string left_behind;  // why some file has no receipt
  POLDER_FIELDS(complaint, left_behind)
};

using News = std::variant<Placed, Lines, FilePart, Collected, Report, Ended, Inventory, Confirmed>;

}  // namespace polder::remote
