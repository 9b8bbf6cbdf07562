// What the hosts' scratch folders hold. One host cannot tell a halted job from one whose end it has
// missed, so each only reports, and the launcher judges.
#pragma once

#include <filesystem>

#include "cli/remote/shared_ports.hpp"
#include "protocol/messages/records.hpp"

namespace polder::remote {

// Of a disk's last run: what tells two jobs apart although their records are alike.
struct Circumstances {
  std::string program;  // its file's name
  std::string working_directory;
  std::uint64_t variables = 0;   // a digest of those that the user has named
  std::vector<JobId> discarded;  // from its --dir, by then
  std::int64_t launched = 0;     // by the launcher's clock. Zero if unknown
  POLDER_FIELDS(program, working_directory, variables, discarded, launched)
};

// One with a save of an unfinished job.
struct SeenDisk {
  std::string owner;  // as in Claimant
  Circumstances circumstances;
  DiskRecord record;
  bool is_running = false;
  std::string host;  // as the launcher names it
  POLDER_FIELDS(owner, circumstances, record, is_running, host)
};

// One with files of an unfinished job, if only of a halt before its first job save.
struct UsedDisk {
  JobId job{};
  std::set<MachineId> ids;  // which tell it from others
  std::string host;
  POLDER_FIELDS(job, ids, host)
};

struct Survey {
  std::vector<SeenDisk> disks;
  std::vector<UsedDisk> used;
  std::set<JobId> over;      // finished or discarded
  std::set<JobId> recorded;  // on any disk. Zero stands for a record that cannot be read
  unsigned hosts = 0;        // that it speaks for
  Ports ports;               // that are in use on any of them

  // By owner and id: the last launch that had that job for discarded.
  std::map<std::pair<std::string, JobId>, std::int64_t> discards;

  // By host, as the launcher names it.
  std::map<std::string, std::string> addresses;   // on --network, or empty, if it has no obstacle
  std::map<std::string, std::string> obstacles;   // to running a machine there
  std::map<std::string, std::string> complaints;  // of its login, which only the asker hears

  void add(const Survey& other);
  POLDER_FIELDS(disks, used, over, recorded, hosts, ports, discards, addresses, obstacles)
};

// For a relay, once its agent's run has started.
void note_circumstances(const std::filesystem::path& disk, const Circumstances& circumstances);

// Leaves out the disks that have no owner, since any run takes those.
Survey survey_scratch(const std::filesystem::path& scratch);

}  // namespace polder::remote
