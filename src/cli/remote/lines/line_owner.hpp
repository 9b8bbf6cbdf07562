// Whose the lines of earlier runs are. A run that goes on with their job prints them, one that
// begins another job disowns them, and one that is refused leaves them held.
#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "protocol/messages/records.hpp"

namespace polder::remote {

// Names sort by age, and tell the runs of other commands.
std::string new_run_name(const std::vector<std::string>& program);
bool have_one_command(const std::string& run, const std::string& other);

struct Successor {
  std::string run;
  JobId job{};  // none if it has not started, as when it finds its job finished
  bool starts_over = false;

  // It goes by the command only if either job is unknown.
  bool continues(const std::string& earlier, JobId owner) const;
};

void disown_other_jobs(const std::filesystem::path& folder, const Successor& successor);

// These two leave out the disowned.
std::set<std::string> own_runs(const std::filesystem::path& folder);
std::set<std::string> runs_with_lines(const std::filesystem::path& folder);  // that are held

}  // namespace polder::remote
