// Plays the agent for a program that is run by itself, as the only worker and with no saves.
#pragma once

#include <fmt/core.h>

#include <cstdio>
#include <deque>
#include <random>
#include <system_error>
#include <utility>

#include "model/errors.hpp"
#include "model/worker_messages.hpp"

namespace polder::worker {

class SoloPort : public Port {
 public:
  std::shared_ptr<Buffer> allocate(std::size_t size) override { return heap().allocate(size); }

  void send(FromWorker message) override {
    if (auto* round = std::get_if<from_worker::Send>(&message)) {
      print(text_of(std::exchange(round->tally.lines, {})));
      replies_.push_back(to_worker::Deliver{
          round->level, round->position[round->level].sent, {}, std::move(round->tally)});
    } else if (const auto* failure = std::get_if<from_worker::Fail>(&message)) {
      fmt::print(stderr, "polder: {}\n", failure->message);
    }
  }

  ToWorker receive() override {
    POLDER_ASSERT(!replies_.empty());
    ToWorker reply = std::move(replies_.front());
    replies_.pop_front();
    return reply;
  }

 private:
  static void print(std::string_view text) {
    if (text.empty()) return;
    if (std::fwrite(text.data(), 1, text.size(), stdout) == text.size() && std::fflush(stdout) == 0)
      return;
    throw std::system_error(errno, std::generic_category(), "cannot write to standard output");
  }

  std::deque<ToWorker> replies_{to_worker::Start{.circumstances = {std::random_device()()}}};
};

}  // namespace polder::worker
