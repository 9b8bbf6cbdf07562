#include "cli/remote/results/stand_in_results.hpp"

#include "cli/remote/results/launcher_results.hpp"
#include "cli/remote/results/relay_results.hpp"
#include "cli/terminal.hpp"

namespace polder::remote {

StandInResults::StandInResults(const std::filesystem::path& directory, Order& order,
                               std::filesystem::path archive, Writers& writers)
    : job_directory_(directory.parent_path()),
      order_(order),
      archive_(std::move(archive)),
      queue_(writers.results) {
  if (order.collect.empty()) return;
  receiver_.emplace(order, directory / "litter");
  const JobRun launched = job_of_launch(job_directory_, order.run).value_or(JobRun());
  order.launched_job = launched.job;
  order.launched_run = launched.run;
}

void StandInResults::learn_job(std::optional<JobRun> job) {
  if (job_ || !is_apart()) return;
  job_ = job ? job : job_of_launch(job_directory_, order_.run);
  if (job_ && job_->run != 0)
    queue_.add([this] { note_run_apart(job_directory_, archive_, order_.collect, *job_); });
}

void StandInResults::begin_call() {
  receipts_.clear();  // they were for the last relay
  has_told_job_ = false;
  learn_job(std::nullopt);
}

void StandInResults::take(const ResultsGreeting& greeting) {
  if (!greeting.is_apart) return order_.collect.clear();
  queue_.add([this] { receiver_.value().renew_marker(); });
}

void StandInResults::take(const ResultsNews& news) {
  auto task = std::make_shared<std::packaged_task<PartReceipt()>>([this, news] {
    return std::visit([this](const auto& message) { return receiver_.value().receive(message); },
                      news);
  });
  receipts_.push_back(task->get_future());
  queue_.add([task] { (*task)(); });
}

void StandInResults::send_receipts(Wire& wire) {
  learn_job(std::nullopt);
  if (job_ && !std::exchange(has_told_job_, true)) wire.send(Request(*job_));
  while (!receipts_.empty() &&
         receipts_.front().wait_for(Duration()) == std::future_status::ready) {
    const PartReceipt receipt = receipts_.front().get();
    receipts_.pop_front();
    if (!receipt.failure.empty() && !std::exchange(has_warned_, true))
      terminal().say(receipt.failure);
    wire.send(Request(receipt));
  }
}

// A stay with no spans, so that the host can be named if it never delivers one.
void StandInResults::note_report(const AgentReport& report) {
  learn_job(job_in(report));
  const Status& status = report.status;
  if (!job_ || !status.pod || std::exchange(seated_, report.member.id) == report.member.id) return;
  const results::Stay stay{
      .machine = seated_, .host = order_.host, .run = status.run, .pod = *status.pod};
  queue_.add([this, stay] { receiver_.value().receive(Stays{*job_, {stay}}); });
}

}  // namespace polder::remote
