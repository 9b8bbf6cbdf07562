// Asks the questions of input_socket.hpp for a program that lacks the preloaded library. The kernel
// stops its calls (preload/trapped_calls.hpp). If the answer is another path, this makes the call
// in its stead. See journal/static-tools.md.
#pragma once

#include "os/ipc/input_listener.hpp"

namespace polder::input_socket {

struct TrapHandlers {
  std::function<void(Question)> on_question;
  std::function<void()> on_unreadable_call;  // which then goes ahead
};

// `question` is the kIsTrapped that has brought the descriptor. It listens until the program and
// its descendants have ended.
void listen_to_trap(const asio::any_io_executor& loop, const Question& question,
                    TrapHandlers handlers);

}  // namespace polder::input_socket
