// What a stand-in asks of a relay as it calls.
#pragma once

#include <map>

#include "cli/remote/lines/line_messages.hpp"
#include "cli/remote/survey.hpp"

namespace polder::remote {

struct Founder {
  std::string host;
  std::string ip;  // as the launching machine knows it, for a host that does not know the name
  std::uint16_t port = 0;
  POLDER_FIELDS(host, ip, port)
};

// To the relay, first. It travels on standard input, so no shell sees the arguments, and no list
// of processes shows the key.
struct Order {
  std::string name;
  std::vector<std::string> flags;  // of its `polder run`, but for those that name files there
  std::vector<Founder> founders;   // none for a job of one agent
  std::vector<std::string> program;
  std::map<std::string, std::string> environment;
  std::string working_directory;
  std::string scratch;     // holds the folders of the host's agents
  std::string owner;       // as in Claimant
  std::string saved_file;  // within `scratch`: a host that lacks it would begin the job anew
  std::string key;
  std::string run;
  std::vector<std::string> earlier_runs;  // whose place it takes, as an automatic resume
  std::uint64_t workers_on_host = 0;
  std::string collect;           // empty for nothing
  std::string marker;            // a file in `collect`: a host that sees it shares that folder
  std::string host;              // as the launcher names it
  std::optional<JobId> new_job;  // that --start-over begins
  std::optional<JobId> job;      // these four as in Claimant
  std::vector<JobId> discarded;
  Fingerprint command;
  std::string former_owner;
  std::string resume_from;
  Circumstances circumstances;
  bool only_surveys = false;  // the relay answers with a Survey, and ends
  std::string network;        // on which that is to find the host's address

  // Under `--collect`, once the launch has started its job.
  JobId launched_job{};
  std::uint64_t launched_run = 0;

  // After a broken connection: the agent's folder, and how much of each stream has arrived.
  std::string disk;
  std::array<std::uint64_t, kStreamFiles.size()> offsets{};
  POLDER_FIELDS(name, flags, founders, program, environment, working_directory, scratch, owner,
                saved_file, key, run, earlier_runs, workers_on_host, collect, marker, host,
                launched_job, launched_run, new_job, job, discarded, command, former_owner,
                resume_from, circumstances, only_surveys, network, disk, offsets)
};

}  // namespace polder::remote
