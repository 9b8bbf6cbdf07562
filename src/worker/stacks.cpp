#include "worker/stacks.hpp"

#include <dlfcn.h>
#include <execinfo.h>
#include <fmt/core.h>
#include <link.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <climits>
#include <tuple>

#include "model/stack_lines.hpp"

namespace polder::worker {
namespace {

constexpr int kMostFrames = 40;
constexpr int kOwnFrames = 2;  // the handler, and the way back from it

std::array<char, PATH_MAX> own_file;
std::array<char, 65536> room_for_handlers;  // after an overflow, the main thread has no other

void tell_frame(const char* address) {
  Dl_info symbol;
  link_map* object = nullptr;
  ::dladdr1(address, &symbol, reinterpret_cast<void**>(&object), RTLD_DL_LINKMAP);
  const bool is_library = object != nullptr && *object->l_name != '\0';
  std::array<char, 1024> line;
  char* const end =
      fmt::format_to_n(line.data(), line.size() - 1, "{}{} {:#x} {}", kFrameMark, ::gettid(),
                       reinterpret_cast<std::uintptr_t>(address) - (object ? object->l_addr : 0),
                       is_library ? object->l_name : own_file.data())
          .out;
  *end = '\n';
  std::ignore = ::write(STDERR_FILENO, line.data(), end + 1 - line.data());
}

void resume_call([[maybe_unused]] const siginfo_t& signal, [[maybe_unused]] ucontext_t& context) {
#ifdef __x86_64__
  constexpr int kBytesOfACall = 2;
  auto& registers = context.uc_mcontext.gregs;
  const auto tag = reinterpret_cast<std::uint64_t>(signal.si_value.sival_ptr);
  const std::uint64_t number = tag % kSystemCalls;
  if (signal.si_code != SI_QUEUE || registers[REG_RAX] != -EINTR ||
      tag != tag_of_call(number, registers[REG_RSP], registers[REG_RIP]))
    return;
  registers[REG_RAX] = static_cast<greg_t>(number);
  registers[REG_RIP] -= kBytesOfACall;
#endif
}

void on_signal(int number, siginfo_t* signal, void* context) {
  const int error = errno;
  std::array<void*, kMostFrames> frames;
  const int count = ::backtrace(frames.data(), kMostFrames);
  // A return address may belong to the line after its call.
  for (int at = kOwnFrames; at < count; ++at)
    tell_frame(static_cast<const char*>(frames[at]) - (at > kOwnFrames ? 1 : 0));
  if (number == kStackSignal) {
    resume_call(*signal, *static_cast<ucontext_t*>(context));
  } else {
    std::raise(number);
  }
  errno = error;
}

}  // namespace

void tell_stacks_on_signals() {
  void* first = nullptr;
  ::backtrace(&first, 1);  // which loads a library, as no handler may
  std::ignore = ::readlink("/proc/self/exe", own_file.data(), own_file.size() - 1);
  if (stack_t old; ::sigaltstack(nullptr, &old) == 0 && (old.ss_flags & SS_DISABLE) != 0) {
    const stack_t room{.ss_sp = room_for_handlers.data(), .ss_size = room_for_handlers.size()};
    ::sigaltstack(&room, nullptr);
  }
  for (const int number : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGABRT, kStackSignal}) {
    struct sigaction action {};
    ::sigaction(number, nullptr, &action);
    if (action.sa_handler != SIG_DFL) continue;
    action.sa_sigaction = on_signal;
    action.sa_flags =
        SA_SIGINFO |
        static_cast<int>(number == kStackSignal ? SA_RESTART : SA_ONSTACK | SA_RESETHAND);
    ::sigaction(number, &action, nullptr);
  }
}

}  // namespace polder::worker
