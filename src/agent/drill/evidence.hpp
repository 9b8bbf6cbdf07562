// The agent's part of `polder check`: it notes a digest of all that workers send and save, and
// picks the moments at which one is killed.
#pragma once

#include <filesystem>
#include <fstream>

#include "agent/drill/rollback_picker.hpp"
#include "model/worker_messages.hpp"

namespace polder {

// The folder for the notes. Without it, agents examine nothing.
inline constexpr const char* kEvidenceVariable = "POLDER_CHECK_EVIDENCE";
// How far a pod's position advances between forced rollbacks. Without it, there are none.
inline constexpr const char* kRollbackGapVariable = "POLDER_CHECK_ROLLBACK_GAP";

// Something that a worker did at one position, and must do alike in every run and replay.
struct Evidence {
  std::uint64_t ordinal = 0;
  Rank rank{};
  std::string subject;  // as in "its messages, collectives or output"
  std::string doing;    // in its last round
  std::uint64_t digest = 0;
};

// All notes in the folder, by position.
std::vector<Evidence> read_evidence(const std::filesystem::path& folder);

class EvidenceRecorder {
 public:
  EvidenceRecorder(const std::filesystem::path& file, Shape shape, std::uint64_t rollback_gap);

  // Has the worker observe what it did in the first run, so that the runs can be compared.
  void amend(to_worker::Start& start);

  // Says if the worker is to be killed, in place of hearing this unless it is a save.
  std::optional<RollbackPicker::Kill> examine(Rank rank, const FromWorker& message);

 private:
  void note(const Evidence& evidence);
  std::optional<RollbackPicker::Kill> note_save(Rank rank, const from_worker::Saved& saved);

  std::filesystem::path last_save_file(Pod pod) const;
  std::filesystem::path observed_file(Rank rank, std::size_t number) const;

  std::filesystem::path runs_;            // the folder of all runs
  std::map<Rank, std::size_t> observed_;  // how many values each has
  std::ofstream file_;
  Shape shape_;
  std::vector<RollbackPicker> pickers_;  // by pod, or none
  std::map<Rank, RollbackPicker::Doing> doing_;
  std::map<Pod, std::uint64_t> last_saves_;
};

}  // namespace polder
