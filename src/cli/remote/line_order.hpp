// A run's lines may come from one root after another, each through its own stand-in. Those share a
// mark of how much is printed, so that lines come once and in order.
#pragma once

#include <filesystem>
#include <functional>

#include "os/descriptor.hpp"

namespace polder::remote {

class LineOrder {
 public:
  LineOrder(const std::filesystem::path& job, const std::string& run);

  // Removes the marks of all runs. Returns whether that one gave up on some lines.
  static bool end(const std::filesystem::path& job, const std::string& run);

  // Waits for the lines before `place`, and writes those that are new. False if `write` fails, or
  // the stand-in is told to end meanwhile.
  bool print(std::uint64_t place, std::string_view lines,
             const std::function<bool(std::string_view)>& write) const;

 private:
  struct Mark {
    std::uint64_t printed_bytes = 0;
    std::uint64_t gaps = 0;
  };

  Mark read() const;

  std::filesystem::path job_;
  Descriptor file_;
};

}  // namespace polder::remote
