#include "os/process/threads.hpp"

#include <fmt/core.h>

#include <csignal>
#include <fstream>

#include "os/process/process.hpp"

namespace polder {
namespace {

namespace fs = std::filesystem;

void for_each_thread(pid_t process, const std::function<void(pid_t, const fs::path&)>& visit) {
  std::error_code has_ended;
  for (fs::directory_iterator thread(fmt::format("/proc/{}/task", process), has_ended), end;
       thread != end; thread.increment(has_ended))
    visit(process, thread->path());
  for (const pid_t child : children_of(process)) for_each_thread(child, visit);
}

}  // namespace

void signal_each_thread(pid_t process, int number) {
  for_each_thread(process, [&](pid_t owner, const fs::path& thread) {
    ::tgkill(owner, std::stoi(thread.filename()), number);
  });
}

bool is_held_by_a_debugger(pid_t process) {
  bool is_held = false;
  for_each_thread(process, [&](pid_t, const fs::path& thread) {
    std::ifstream status(thread / "status");
    for (std::string line; std::getline(status, line);) is_held |= line.starts_with("State:\tt");
  });
  return is_held;
}

}  // namespace polder
