#include "os/process/threads.hpp"

#include <fmt/core.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <bit>
#include <fstream>

#include "model/stack_lines.hpp"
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

void ask_each_thread_for_its_stack(pid_t process) {
  for_each_thread(process, [&](pid_t owner, const fs::path& thread) {
    siginfo_t signal{};
    signal.si_code = SI_QUEUE;
    std::ifstream call(thread / "syscall");
    std::uint64_t number = 0;
    std::array<std::uint64_t, 8> words{};  // six arguments, the stack and the code
    call >> number >> std::hex;
    for (std::uint64_t& word : words) call >> word;
    if (call) signal.si_ptr = std::bit_cast<void*>(tag_of_call(number, words[6], words[7]));
    ::syscall(SYS_rt_tgsigqueueinfo, owner, std::stoi(thread.filename()), kStackSignal, &signal);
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
