#include "cli/remote/results/relay_results.hpp"

#include "agent/results/books.hpp"
#include "agent/results/request_file.hpp"
#include "cli/remote/results/deferred.hpp"

namespace polder::remote {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;
using Mode = results::Instructions::Mode;

constexpr Duration kLookGap = 10ms;
constexpr Duration kSendingLookGap = 1ms;
constexpr Duration kSignGap = 100ms;  // between signs of life

}  // namespace

std::optional<JobRun> job_in(const AgentReport& report) {
  if (report.status.job) return JobRun{*report.status.job, report.status.run};
  if (report.ending && report.ending->job != JobId{}) return JobRun{report.ending->job};
  return std::nullopt;
}

void RelayResults::show_life() const { wire_.send(News(Lines{Stream::kMessages, ""})); }

// It lists the whole folder, which may take long. A signal is left unread, for the agent.
void RelayResults::open_folder() {
  is_apart_ = is_apart_ && !fs::exists(fs::path(order_.collect) / order_.marker);
  if (order_.collect.empty()) results::forget_old_entries(deferred_inboxes(order_));
  if (!is_apart_) return;
  auto listing = std::async(std::launch::async, [this] {
    take_baseline(site_of(order_));
    if (order_.launched_job == JobId{}) return;
    // What a lost agent has left unheard must not pass for a write of its successor's.
    const results::HostManifest manifest(site_of(order_), order_.launched_job);
    manifest.await_entry(results::post_batch(manifest.inbox(), {}), order_.launched_run);
  });
  while (listing.wait_for(kSignGap) != std::future_status::ready) show_life();
  listing.get();
}

void RelayResults::instruct(const fs::path& disk) const {
  results::Instructions instructions{is_apart_ ? Mode::kCopied : Mode::kShared, site_of(order_),
                                     LauncherManifest::jobs_in(order_.collect)};
  if (order_.collect.empty()) instructions = {Mode::kDeferred, {}, deferred_inboxes(order_)};
  if (instructions.mode == Mode::kShared)
    instructions.clock_lead =
        results::clock_lead_at(fs::path(order_.collect) / order_.marker).least;
  leave_instructions(disk, instructions);
}

void RelayResults::take(JobRun job) {
  if (std::exchange(has_job_, true) || order_.collect.empty()) return;
  if (is_apart_) return void(files_.emplace(order_, job, disk_));
  try {
    const fs::path inboxes = LauncherManifest::jobs_in(order_.collect);
    move_deferred_notices(order_, job.job, results::inbox_in(inboxes, job.job));
  } catch (const std::system_error&) {
    return;  // at worst, the launcher takes this host to owe files
  }
}

void RelayResults::take(const ResultsOrder& order) {
  if (const auto* job = std::get_if<JobRun>(&order)) return take(*job);
  files_.value().take(std::get<PartReceipt>(order));
}

// One part at a time, so that a large file holds up neither lines nor reports. Returns how long the
// next can wait.
Duration RelayResults::pass_on() {
  const std::optional<ResultsNews> news = files_ ? files_->next_message() : std::nullopt;
  if (!news) return files_ && files_->is_in_round() ? kSendingLookGap : kLookGap;
  wire_.send(News(*news));
  return 0ms;
}

std::string RelayResults::take_leave(const std::function<void(Duration)>& heed_requests) {
  // A stand-in tells the job once it has heard from this relay.
  for (const Time until = Time::clock::now() + 2 * kSignGap;
       is_apart_ && !has_job_ && Time::clock::now() < until; heed_requests(kLookGap)) {
    show_life();
  }
  if (!files_) return "";
  files_->note_end_of_agent();
  for (Time sign_due; !wire_.is_closed(); heed_requests(pass_on())) {
    if (const std::optional<std::string> failure = files_->outcome()) return *failure;
    if (Time::clock::now() < sign_due) continue;
    show_life();
    sign_due = Time::clock::now() + kSignGap;
  }
  return "its connection has ended";
}

}  // namespace polder::remote
