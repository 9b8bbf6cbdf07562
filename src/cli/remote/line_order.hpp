// A run's lines may come from one root after another, each through its own stand-in. Those share a
// mark of how much is printed, so that lines come once and in order.
#pragma once

#include <filesystem>
#include <functional>

#include "model/ids.hpp"
#include "os/descriptor.hpp"

namespace polder::remote {

class LineOrder {
 public:
  // No save counts during a gap. A stand-in calls its host at least every 30 s.
  LineOrder(const std::filesystem::path& job, const std::string& run,
            Duration longest_gap = std::chrono::seconds(90));

  // Returns whether some run of the job gave up on some lines. Removes the marks of the others.
  static bool has_gaps(const std::filesystem::path& job);
  static void forget(const std::filesystem::path& job);

  // Waits for the lines before `place`, and writes those that are new. False if `write` fails, or
  // the stand-in is told to end meanwhile.
  bool print(std::uint64_t place, std::string_view lines,
             const std::function<bool(std::string_view)>& write);

 private:
  struct Mark {
    std::uint64_t printed_bytes = 0;
    std::uint64_t gaps = 0;
  };

  Mark read() const;

  std::filesystem::path job_;
  Duration longest_gap_;
  Descriptor file_;
  Mark own_;  // in case the disk has refused it. A successor then finds a gap
};

}  // namespace polder::remote
