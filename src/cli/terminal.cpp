#include "cli/terminal.hpp"

#include <sys/ioctl.h>
#include <unistd.h>

namespace polder {

void Terminal::say(const std::string& message) { show("polder: " + message); }

void Terminal::show(std::string_view line) {
  const std::scoped_lock lock(mutex_);
  sink_.write(std::string(line) + '\n');
  progress_.clear();
}

void Terminal::set_progress(std::string line) {
  const std::scoped_lock lock(mutex_);
  if (winsize screen{}; ::ioctl(STDERR_FILENO, TIOCGWINSZ, &screen) == 0 && screen.ws_col > 0) {
    line.resize(std::min<std::size_t>(line.size(), screen.ws_col - 1));
    // The cursor returns to the start, so that the program's own lines begin there.
    if (line != progress_) write_fully(STDERR_FILENO, "\x1b[K" + line + '\r');
    progress_ = std::move(line);
    return;
  }
  const Time now = Time::clock::now();
  if (line.empty() || now < printed_ + print_gap_) return;
  sink_.write("polder: " + line + '\n');
  printed_ = now;
  print_gap_ = std::min<Duration>(print_gap_ * 5 / 4, std::chrono::minutes(1));
}

void Terminal::set_refuge(const std::filesystem::path& file) {
  const std::scoped_lock lock(mutex_);
  sink_ = LineSink(STDERR_FILENO, file, LineSink::Divert::kOnAnyFailure);
}

Terminal& terminal() {
  static Terminal instance;
  return instance;
}

}  // namespace polder
