// Runs a relay's rounds of `--collect`: every 2 s, for each save, and at the end. It has a thread
// of its own, so that a large folder or a slow disk holds up neither lines nor reports.
#pragma once

#include <condition_variable>
#include <future>
#include <mutex>

#include "agent/output/result_delivery.hpp"
#include "cli/remote/file_sender.hpp"

namespace polder::remote {

class FileCourier {
 public:
  explicit FileCourier(const Order& order);
  ~FileCourier();

  // On any thread, before an agent starts: see FileLedger::open.
  std::string open_ledger() { return sender_.open_ledger(); }
  void start(const std::filesystem::path& disk);

  // From a report that has been passed on. Until one names the job, no file is known to be its own.
  void note_agent(JobId job, MachineId machine);
  void note_end_of_agent();

  std::optional<News> next_message();
  void take(const PartReceipt& receipt);
  bool is_in_round() const { return is_in_round_; }

  // Once the last round is over: why it left some file behind. Empty if it left none.
  std::optional<std::string> outcome();

 private:
  struct Agent {
    std::optional<JobId> job;
    MachineId machine{};
    bool has_ended = false;
  };
  struct Dismissed {};

  std::string run(const ResultsRequestFile& requests);
  std::string run_round(const Agent& agent, const ResultsRequest& request);
  void send(News news);
  std::optional<PartReceipt> receive(Duration patience);

  FileSender sender_;
  std::atomic<bool> is_in_round_ = false;

  std::mutex mutex_;  // for these five
  std::condition_variable stirred_;
  Agent agent_;
  std::deque<News> outbox_;
  std::deque<PartReceipt> receipts_;
  bool is_dismissed_ = false;

  std::future<std::string> outcome_;
};

}  // namespace polder::remote
