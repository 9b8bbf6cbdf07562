// Over ssh or Slurm, an agent prints to a file, from which a relay sends the lines to the launcher.
// In a second file the relay tells the agent how far they have really been printed.
#pragma once

#include <filesystem>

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

 private:
  Descriptor file_;
};

}  // namespace polder
