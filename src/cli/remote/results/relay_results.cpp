#include "cli/remote/results/relay_results.hpp"

#include "agent/disk/folder.hpp"
#include "cli/remote/stay.hpp"

namespace polder::remote {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

constexpr Duration kLookGap = 10ms;
constexpr Duration kSendingLookGap = 1ms;
constexpr Duration kSignGap = 100ms;  // between signs of life

}  // namespace

// It lists the whole folder, which may take long. A signal is left unread, for the agent.
std::string RelayResults::open_ledger() {
  if (order_.collect.empty() || fs::exists(fs::path(order_.collect) / order_.marker)) return "";
  auto opening = std::async(std::launch::async, &FileCourier::open_ledger, &files_.emplace(order_));
  while (opening.wait_for(kSignGap) != std::future_status::ready) {
    wire_.send(News(Lines{Stream::kMessages, ""}));
  }
  return opening.get();
}

void RelayResults::prepare(const fs::path& disk) const {
  ResultsRequestFile::renew(disk, files_.has_value());
}

ResultsGreeting RelayResults::greeting(const std::string& ledger) const {
  return {ledger, read_roster(order_)};
}

void RelayResults::find_again() {
  if (!order_.collect.empty()) files_.emplace(order_);
}

void RelayResults::start(const fs::path& disk) {
  if (files_) files_->start(disk);
}

void RelayResults::note_start(const fs::path& disk, JobId job) const {
  // The key was written as the agent was started, perhaps by another relay.
  note_arrival(order_, job, stamp_of(disk / kKeyFile).value_or(FileStamp()).modified);
  if (roster_) keep_roster(order_, *roster_);
}

void RelayResults::note_agent(JobId job, MachineId machine) {
  if (files_) files_->note_agent(job, machine);
}

void RelayResults::take(const ResultsOrder& order) {
  if (const auto* receipt = std::get_if<PartReceipt>(&order)) return files_.value().take(*receipt);
  keep_roster(order_, roster_.emplace(std::get<HostRoster>(order)));
}

// One part at a time, so that a large file holds up neither lines nor reports. Returns how long the
// next can wait.
Duration RelayResults::pass_on() {
  const std::optional<News> news = files_ ? files_->next_message() : std::nullopt;
  if (!news) return files_ && files_->is_in_round() ? kSendingLookGap : kLookGap;
  wire_.send(*news);
  return 0ms;
}

// No report names a job that had already finished. This host may last have had an earlier one.
std::optional<JobId> RelayResults::job_found_finished(const fs::path& disk) const {
  const std::optional<Stay> stay = read_stay(order_);
  if (!roster_ || !stay || stay->job != roster_->job) return std::nullopt;
  const std::optional<Ending> ending = read_report(disk).value_or(AgentReport()).ending;
  const bool is_finished =
      roster_->is_finished || (ending && ending->outcome == Outcome::kFinished);
  return is_finished ? std::optional(stay->job) : std::nullopt;
}

std::string RelayResults::take_leave(const fs::path& disk, bool has_started,
                                     const std::function<void(Duration)>& heed_requests) {
  note_departure(order_, has_started);
  if (!files_) return "";
  if (const std::optional<JobId> job = job_found_finished(disk); job && !has_started)
    files_->note_agent(*job, {});
  files_->note_end_of_agent();
  for (Time sign_due; !wire_.is_closed(); heed_requests(pass_on())) {
    if (const std::optional<std::string> failure = files_->outcome()) return *failure;
    if (Time::clock::now() < sign_due) continue;
    wire_.send(News(Lines{Stream::kMessages, ""}));
    heed_requests(0ms);
    sign_due = Time::clock::now() + kSignGap;
  }
  return "its connection has ended";
}

}  // namespace polder::remote
