// What a launcher leaves in --dir, so that another can take up its run.
// See journal/attaching-to-a-run.md.
#pragma once

#include "cli/remote/assignments.hpp"

namespace polder::remote {

struct LaunchRecord {
  std::vector<std::string> command_line;
  std::map<std::string, std::string> environment;  // what the hosts get
  Fleet fleet;
  Dispatch dispatch;

  // What the launcher has worked out since it was given that command.
  std::optional<std::uint16_t> port;
  bool start_over = false;
  std::optional<JobId> own_job;
  std::optional<JobId> former_job;
  decltype(Settings::first_run) first_run;
  decltype(Settings::reported_save) reported_save;
  POLDER_FIELDS(command_line, environment, fleet, dispatch, port, start_over, own_job, former_job,
                first_run, reported_save)
};

// A job does not need it, so a failure is only mentioned.
void record_launch(const RunOptions& options, const Settings& settings, const Fleet& fleet,
                   const Dispatch& dispatch);
void forget_launch(const std::filesystem::path& directory);

// Throws UsageError unless this user has launched a run from there whose end no launcher has seen.
LaunchRecord read_launch(const std::filesystem::path& directory);

// Gives this process the launcher's folder and variables, and returns its options.
RunOptions enter_launch(const LaunchRecord& record, const std::filesystem::path& directory);

}  // namespace polder::remote
