// Carries out DeliverResults effects, on a thread of its own. Under `--collect`, the agent asks its
// relay through a file, and the relay answers there.
#pragma once

#include <asio/io_context.hpp>
#include <atomic>

#include "agent/output/receipt.hpp"
#include "os/process/task_thread.hpp"
#include "protocol/io.hpp"

namespace polder {

// For all files that a machine's workers wrote before a save.
struct ResultsRequest {
  std::uint64_t number = 0;  // from 1
  MachineId machine{};
  std::uint64_t ordinal = 0;  // of the save's position
  POLDER_FIELDS(number, machine, ordinal)
};

// It is written in place. All calls block, and none fails: an agent stops waiting by itself.
class ResultsRequestFile {
 public:
  explicit ResultsRequestFile(const std::filesystem::path& directory);

  // For a new agent, which asks only if the file is there.
  static void renew(const std::filesystem::path& directory, bool collects);
  static bool exists_in(const std::filesystem::path& directory);

  void ask(const ResultsRequest& request) const;
  ResultsRequest last_request() const;
  void answer(std::uint64_t number) const;
  std::uint64_t last_answer() const;

 private:
  Descriptor file_;
};

class ResultDelivery {
 public:
  // Answers reach `on_input` on the loop.
  ResultDelivery(asio::io_context& loop, const std::filesystem::path& directory, MachineId self,
                 std::function<void(Input)> on_input);
  ~ResultDelivery() { has_stopped_ = true; }

  void perform(const effect::DeliverResults& effect);

 private:
  void ask_and_wait(const Save& save, Time asked);

  asio::io_context& loop_;
  MachineId self_;
  std::function<void(Input)> on_input_;
  ResultsRequestFile requests_;
  ReceiptFile receipts_;
  std::atomic<bool> has_stopped_ = false;
  TaskThread thread_;
};

}  // namespace polder
