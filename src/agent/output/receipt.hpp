// Over ssh or Slurm, an agent prints to a file, from which a relay sends the lines to the launcher.
// In a second file the relay tells the agent how far they have really been printed.
#pragma once

#include <filesystem>
#include <vector>

#include "model/codec.hpp"
#include "model/ids.hpp"
#include "os/descriptor.hpp"

namespace polder {

struct Receipt {
  std::uint64_t printed_bytes = 0;
  std::int64_t error = 0;         // an errno, if no more can be printed
  Time heard;                     // from the launcher's side, by this host's clock
  std::uint64_t shown_bytes = 0;  // of the agent's messages

  // A job does not need its launcher. Once that is silent, the agent's files are where the lines
  // are.
  bool is_silent() const;
};

// From `offset` in the agent's file on, its lines are those from `place` in the whole run's output.
struct Stretch {
  std::uint64_t offset = 0;
  std::uint64_t place = 0;
};

// The same for a run that is named, or not known if the name is empty.
struct LineOrigin {
  std::uint64_t offset = 0;
  std::string run;
  std::uint64_t place = 0;
  POLDER_FIELDS(offset, run, place)
};

struct OutputOrigins {
  std::string run;               // the agent's
  std::vector<LineOrigin> kept;  // of the lines that the file began with
  std::uint64_t found_run = 0;   // in the disk's record as the agent began
  std::string found_run_name;
  POLDER_FIELDS(run, kept, found_run, found_run_name)
};

// Empty if they are not known.
OutputOrigins read_origins(const std::filesystem::path& directory);
void write_origins(const std::filesystem::path& directory, const OutputOrigins& origins);

// Frees the disk of what has been passed on, but for its last part. Offsets stay as they are.
void release_front(int file, std::uint64_t passed_bytes);

// It is written in place, so that needs no room on the disk. All calls block.
class ReceiptFile {
 public:
  explicit ReceiptFile(const std::filesystem::path& directory);

  static bool exists_in(const std::filesystem::path& directory);

  // For a new agent, whose file starts with so many kept bytes. An old relay cannot write to it.
  static void renew(const std::filesystem::path& directory, std::uint64_t kept_bytes);

  void write(const Receipt& receipt) const;
  Receipt read() const;

  // With no launcher in reach, the agent counts so many bytes as printed, so that the job goes on.
  // No resume prints them again, so the next relay must pass on what has no receipt.
  std::error_code keep(std::uint64_t bytes) const;
  std::uint64_t kept_bytes() const;

  std::error_code begin(const Stretch& stretch) const;  // before its lines are written
  std::vector<Stretch> stretches() const;

 private:
  Descriptor file_;
};

}  // namespace polder
