#include "agent/signals.hpp"

#include <bit>
#include <initializer_list>

namespace polder {
namespace {

Signals caught;
std::atomic<bool> interrupted = false;

void on_signal(int number) {
  if (number == SIGUSR2 || (number == SIGINT && interrupted.exchange(true))) caught.kill = true;
  (number == SIGTERM ? caught.terminate : caught.stop) = true;
}

int stack_signal() { return SIGRTMIN + 2; }

void on_stack_signal(int, siginfo_t* signal, void*) {
  caught.stack = std::bit_cast<StackRequest>(signal->si_value.sival_ptr);
}

}  // namespace

bool ask_for_stack(pid_t process, StackRequest request) {
  return ::sigqueue(process, stack_signal(), {.sival_ptr = std::bit_cast<void*>(request)}) == 0;
}

void catch_signals() {
  for (const int number : {SIGINT, SIGTERM, SIGUSR1, SIGUSR2}) std::signal(number, on_signal);
  std::signal(finish_signal(), [](int) { caught.finish = true; });
  struct sigaction with_value {};
  with_value.sa_sigaction = on_stack_signal;
  with_value.sa_flags = SA_SIGINFO | SA_RESTART;
  ::sigaction(stack_signal(), &with_value, nullptr);
  for (const int number : {SIGPIPE, SIGXFSZ}) std::signal(number, SIG_IGN);
}

const Signals& signals() { return caught; }

}  // namespace polder
