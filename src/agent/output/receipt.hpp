// Over ssh or Slurm, an agent prints to a file, from which a relay sends the lines to the launcher.
// In a second file the relay tells the agent how far they have really been printed.
#pragma once

#include <filesystem>

#include "model/ids.hpp"
#include "os/descriptor.hpp"

namespace polder {

struct Receipt {
  std::uint64_t printed_bytes = 0;
  std::int64_t error = 0;  // an errno, if no more can be printed
  Time heard;              // from the launcher's side, by this host's clock
};

// It is written in place, so that needs no room on the disk. Both calls block.
class ReceiptFile {
 public:
  explicit ReceiptFile(const std::filesystem::path& directory);

  void write(const Receipt& receipt) const;
  Receipt read() const;

 private:
  Descriptor file_;
};

}  // namespace polder
