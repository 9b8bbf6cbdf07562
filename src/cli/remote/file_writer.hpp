// Writes collected files on the launching machine. It has a thread of its own, so that a slow disk
// holds up neither lines nor reports.
#pragma once

#include <deque>
#include <future>

#include "cli/remote/collect.hpp"
#include "os/process/task_thread.hpp"

namespace polder::remote {

class FileWriter {
 public:
  FileWriter(const Order& order, const std::filesystem::path& notes) : receiver_(order, notes) {}

  void renew_marker() {
    thread_.add([this] { receiver_.renew_marker(); });
  }

  // A FilePart or an Inventory.
  void add(const auto& part) {
    auto task = std::make_shared<std::packaged_task<PartReceipt()>>(
        [this, part] { return receiver_.receive(part); });
    receipts_.push_back(task->get_future());
    thread_.add([task] { (*task)(); });
  }

  void add_empty_receipt() {
    std::promise<PartReceipt> receipt;
    receipt.set_value({});
    receipts_.push_back(receipt.get_future());
  }

  // For the oldest part, once that is written.
  std::optional<PartReceipt> next_receipt() {
    if (receipts_.empty() || receipts_.front().wait_for(Duration()) != std::future_status::ready) {
      return std::nullopt;
    }
    PartReceipt receipt = receipts_.front().get();
    receipts_.pop_front();
    return receipt;
  }

  bool owes_receipts() const { return !receipts_.empty(); }
  void forget_receipts() { receipts_.clear(); }

 private:
  FileReceiver receiver_;
  std::deque<std::future<PartReceipt>> receipts_;
  TaskThread thread_;
};

}  // namespace polder::remote
