#pragma once

#include <unistd.h>

#include <mutex>
#include <string>

#include "model/ids.hpp"
#include "os/files/line_sink.hpp"

namespace polder {

// Standard error, with a progress line that stays at the bottom of a terminal. Thread-safe.
class Terminal {
 public:
  void say(const std::string& message);  // as polder
  void show(std::string_view line);      // as it is

  // Where lines go from now on if standard error fails.
  void set_refuge(const std::filesystem::path& file);

  // Where it cannot be overwritten, it is printed now and then. An empty one removes it.
  void set_progress(std::string line);

 private:
  std::mutex mutex_;
  LineSink sink_{STDERR_FILENO, {}, LineSink::Divert::kOnAnyFailure};
  std::string progress_;  // on the screen now
  Time printed_;
  Duration print_gap_ = std::chrono::seconds(2);
};

Terminal& terminal();

}  // namespace polder
