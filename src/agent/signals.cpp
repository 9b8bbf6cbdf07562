#include "agent/signals.hpp"

#include <initializer_list>

namespace polder {
namespace {

Signals caught;
std::atomic<bool> interrupted = false;

void on_signal(int number) {
  if (number == SIGUSR2 || (number == SIGINT && interrupted.exchange(true))) caught.kill = true;
  (number == SIGTERM ? caught.terminate : caught.stop) = true;
}

}  // namespace

void catch_signals() {
  for (const int number : {SIGINT, SIGTERM, SIGUSR1, SIGUSR2}) std::signal(number, on_signal);
  std::signal(finish_signal(), [](int) { caught.finish = true; });
  for (const int number : {SIGPIPE, SIGXFSZ}) std::signal(number, SIG_IGN);
}

const Signals& signals() { return caught; }

}  // namespace polder
