// A stand-in's part in `--collect`, for one machine.
#pragma once

#include <deque>
#include <future>

#include "cli/remote/results/file_receiver.hpp"
#include "cli/remote/transport/messages.hpp"
#include "cli/remote/transport/wire.hpp"
#include "cli/remote/writers.hpp"

namespace polder::remote {

class StandInResults {
 public:
  // The order is the one for later calls.
  StandInResults(const std::filesystem::path& directory, Order& order,
                 std::filesystem::path archive, Writers& writers);

  bool is_apart() const { return !order_.collect.empty() && !order_.disk.empty(); }

  void begin_call();
  void take(const ResultsGreeting& greeting);
  void take(const ResultsNews& news);
  void note_report(const AgentReport& report);
  void send_receipts(Wire& wire);
  bool owes_receipts() const { return !receipts_.empty(); }
  bool is_idle() const { return queue_.is_idle(); }

 private:
  void learn_job(std::optional<JobRun> job);

  std::filesystem::path job_directory_;
  Order& order_;
  std::filesystem::path archive_;
  std::optional<JobRun> job_;
  bool has_told_job_ = false;  // to this call's relay
  bool has_warned_ = false;    // of a file that could not be written
  MachineId seated_{};         // as the manifest knows
  std::optional<FileReceiver> receiver_;
  std::deque<std::future<PartReceipt>> receipts_;
  TaskQueue queue_;
};

}  // namespace polder::remote
