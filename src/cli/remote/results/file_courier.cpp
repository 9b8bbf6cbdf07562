#include "cli/remote/results/file_courier.hpp"

#include "cli/remote/results/deferred.hpp"
#include "cli/remote/results/from_0_3.hpp"
#include "files/results/request_file.hpp"

namespace polder::remote {
namespace {

constexpr Duration kLookGap = std::chrono::milliseconds(10);

}  // namespace

FileCourier::FileCourier(const Order& order, JobRun job, const std::filesystem::path& disk)
    : outcome_(std::async(std::launch::async, &FileCourier::run, this, order, job, disk)) {}

FileCourier::~FileCourier() {
  const std::scoped_lock lock(mutex_);
  is_dismissed_ = true;
  stirred_.notify_one();
}

std::string FileCourier::run(const Order& order, JobRun job, const std::filesystem::path& disk) {
  FileSender sender(
      order, job,
      {std::bind_front(&FileCourier::send, this), std::bind_front(&FileCourier::receive, this)});
  const results::HostManifest& manifest = sender.manifest();
  bool has_looked_back = false;
  const auto run_round = [&](bool is_last) -> std::string {
    try {
      if (!has_looked_back) {
        move_deferred_notices(order, job.job, manifest.inbox());
        from_0_3::import_dues(order, job.job, manifest.inbox());
        has_looked_back = true;
      }
      // The agent may have been killed before its last update.
      if (is_last) manifest.await_entry(results::post_batch(manifest.inbox(), {}), job.run);
      return sender.run_round(is_last);
    } catch (const std::runtime_error& error) {
      return error.what();
    }
  };
  const results::RequestFile requests(disk);
  for (std::uint64_t answered = 0; !has_agent_ended_; receive(kLookGap)) {
    if (!may_have_request_.exchange(false)) continue;
    const std::uint64_t request = requests.last_request();
    if (request == answered) continue;
    is_in_round_ = true;
    run_round(false);
    is_in_round_ = false;
    requests.answer(answered = request);
  }
  is_in_round_ = true;
  return run_round(true);
}

void FileCourier::send(ResultsNews news) {
  const std::scoped_lock lock(mutex_);
  outbox_.push_back(std::move(news));
}

std::optional<PartReceipt> FileCourier::receive(Duration patience) {
  std::unique_lock lock(mutex_);
  stirred_.wait_for(lock, patience, [this] { return is_dismissed_ || !receipts_.empty(); });
  if (!receipts_.empty()) {
    PartReceipt receipt = std::move(receipts_.front());
    receipts_.pop_front();
    return receipt;
  }
  if (is_dismissed_) throw Dismissed();
  return std::nullopt;
}

std::optional<ResultsNews> FileCourier::next_message() {
  const std::scoped_lock lock(mutex_);
  if (outbox_.empty()) return std::nullopt;
  ResultsNews news = std::move(outbox_.front());
  outbox_.pop_front();
  return news;
}

void FileCourier::take(const PartReceipt& receipt) {
  const std::scoped_lock lock(mutex_);
  receipts_.push_back(receipt);
  stirred_.notify_one();
}

std::optional<std::string> FileCourier::outcome() {
  if (outcome_.wait_for(Duration()) != std::future_status::ready) return std::nullopt;
  return outcome_.get();
}

}  // namespace polder::remote
