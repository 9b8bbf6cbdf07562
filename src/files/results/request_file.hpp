// How an agent and its relay speak of results, through two files in the agent's folder.
#pragma once

#include "files/results/manifest.hpp"
#include "os/descriptor.hpp"

namespace polder::results {

inline constexpr const char* kRequestFile = "results-due";

// From the relay, for a new agent.
struct Instructions {
  enum class Mode : std::uint8_t {
    kCopied,    // the folder has a manifest, and the relay sends its entries
    kShared,    // it is the launcher's, which reads the notices there
    kDeferred,  // there is no `--collect` yet, so the notices wait for a later launch
  };

  Mode mode{};
  Site site;
  std::string inboxes;  // unless it is copied: holds a folder for each job, with its inbox
  // If it is shared: a write there gets no earlier stamp than this host's time plus so much.
  Duration clock_lead{};
  std::string host;  // as the launcher names it
  POLDER_FIELDS(mode, site, inboxes, clock_lead, host)
};

void leave_instructions(const std::filesystem::path& directory, const Instructions& instructions);
std::optional<Instructions> find_instructions(const std::filesystem::path& directory);

// Whether a save of the agent there waits for the files before it.
bool is_collected(const std::filesystem::path& directory);

std::filesystem::path inbox_in(const std::filesystem::path& inboxes, JobId job);

// For what a later launch is to enter. They are of this user and host alone.
std::filesystem::path deferred_inboxes(const std::filesystem::path& scratch);

// Among those: a batch for each agent of the runs that collected that folder, with its visits.
std::filesystem::path visits_in(const std::filesystem::path& inboxes, JobId job,
                                const std::filesystem::path& collected);

// The agent counts up after each update of the manifest, and the relay follows after each round.
// It is written in place. All calls block, and none fails: an agent stops waiting by itself.
class RequestFile {
 public:
  explicit RequestFile(const std::filesystem::path& directory);

  void ask(std::uint64_t number) const { write(0, number); }
  std::uint64_t last_request() const { return read(0); }
  void answer(std::uint64_t number) const { write(1, number); }
  std::uint64_t last_answer() const { return read(1); }

 private:
  void write(off_t slot, std::uint64_t number) const;
  std::uint64_t read(off_t slot) const;

  Descriptor file_;
};

}  // namespace polder::results
