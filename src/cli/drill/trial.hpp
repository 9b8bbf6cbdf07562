// What `polder drill` and `polder check` share: running the user's job, and comparing two runs.
#pragma once

#include <functional>

#include "cli/status/job_status.hpp"
#include "os/files/time_stamps.hpp"
#include "os/process/process.hpp"

namespace CLI {
class App;
}

namespace polder {

struct TrialOptions {
  std::vector<std::string> program;
  std::string shape;
  std::filesystem::path directory;
  std::vector<std::filesystem::path> results;  // files and folders that the program writes
};

void add_trial_flags(CLI::App& command, TrialOptions& options);

struct Trial {
  ProcessEnd end;
  std::string last_words;  // of `polder run`
  std::vector<std::string> lines;
  std::map<std::string, Digest> files;
  std::set<std::string> untouched;  // those that were there before
  std::set<std::string> appended;   // to an earlier run's file: only what was added has counted
  JobStatus status;
  Duration time{};
};

// Runs the same program several times, each in a subfolder of its own.
class Trials {
 public:
  struct Recipe {
    std::string name;
    std::vector<std::string> flags;
    std::map<std::string, std::string> environment;
    std::function<void(const JobStatus&)> watch;  // called many times a second
    std::function<std::optional<std::string>(const JobStatus&)> why_give_up;  // likewise
    std::string shape;                                                        // if not the user's
  };

  // Throws UsageError if a result or a run is already there, as it could be mistaken for ours.
  explicit Trials(const TrialOptions& options);
  Trials(const Trials&) = delete;
  Trials& operator=(const Trials&) = delete;
  ~Trials();  // removes the folder, unless the user named it

  const std::filesystem::path& directory() const { return directory_; }

  // Moves the results into the run's folder afterwards. Throws if the user interrupts it, and
  // UsageError if the job is refused.
  Trial run(const Recipe& recipe);

  // Throws UsageError if the run has left no file at one of the results' paths.
  void require_results(const Trial& trial) const;

 private:
  struct Leftover {
    std::uint64_t size = 0;
    Digest digest{};
  };

  void digest_files(const std::filesystem::path& result, FileTime began, Trial& trial);

  std::map<std::string, Leftover> leftovers_;  // files behind links, as the last run left them
  const TrialOptions& options_;
  std::filesystem::path directory_;
};

// In words, the first way in which `other` differs. Its output may go back to an earlier line
// `repeats` times: once for each loss of the machine that prints.
std::optional<std::string> difference(const Trial& calm, const Trial& other, std::size_t repeats);

std::size_t count_rollbacks(const JobStatus& job);

}  // namespace polder
