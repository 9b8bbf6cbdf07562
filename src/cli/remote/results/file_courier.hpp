// Runs a relay's rounds of `--collect`: whenever the agent asks, and at the end. It has a thread of
// its own, so that a large folder or a slow disk holds up neither lines nor reports.
#pragma once

#include <condition_variable>
#include <future>
#include <mutex>

#include "cli/remote/results/file_sender.hpp"

namespace polder::remote {

class FileCourier {
 public:
  FileCourier(const Order& order, JobRun job, const std::filesystem::path& disk);
  ~FileCourier();

  void note_request() { may_have_request_ = true; }
  void note_end_of_agent() { has_agent_ended_ = true; }

  std::optional<ResultsNews> next_message();
  void take(const PartReceipt& receipt);
  bool is_in_round() const { return is_in_round_; }

  // Once the last round is over: why it left some file behind. Empty if it left none.
  std::optional<std::string> outcome();

 private:
  struct Dismissed {};

  std::string run(const Order& order, JobRun job, const std::filesystem::path& disk);
  void send(ResultsNews news);
  std::optional<PartReceipt> receive(Duration patience);

  std::atomic<bool> is_in_round_ = false;
  std::atomic<bool> may_have_request_ = true;
  std::atomic<bool> has_agent_ended_ = false;

  std::mutex mutex_;  // for these four
  std::condition_variable stirred_;
  std::deque<ResultsNews> outbox_;
  std::deque<PartReceipt> receipts_;
  bool is_dismissed_ = false;

  std::future<std::string> outcome_;
};

}  // namespace polder::remote
