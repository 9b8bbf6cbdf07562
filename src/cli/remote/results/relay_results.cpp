#include "cli/remote/results/relay_results.hpp"

#include "cli/remote/results/deferred.hpp"
#include "files/results/books.hpp"
#include "files/results/request_file.hpp"
#include "os/files/directory_lock.hpp"
#include "os/net/address.hpp"

namespace polder::remote {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;
using Mode = results::Instructions::Mode;

constexpr Duration kLookGap = 10ms;
constexpr Duration kSendingLookGap = 1ms;
constexpr Duration kSignGap = 100ms;  // between signs of life

// Several agents may share a host, and several hosts a folder.
bool may_be_watched(const Order& order, const results::HostManifest& manifest, JobRun job) {
  for (const auto& [machine, known] : manifest.read().stays) {
    if (known.second.run == job.run && known.second.host != order.host) return true;
  }
  return std::ranges::any_of(results::posted_in(order.scratch), [&](const fs::path& disk) {
    const std::optional<AgentReport> report = read_report(disk);
    return report && report->host == host_name() && job_in(*report) == job &&
           DirectoryLock::is_held(disk);
  });
}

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
  results::forget_old_entries(results::deferred_inboxes(order_.scratch));
  if (!is_apart_) return;
  await([this] {
    take_baseline(site_of(order_));
    if (order_.launched_job != JobId{})
      enter_what_is_left({order_.launched_job, order_.launched_run});
  });
}

void RelayResults::await(const std::function<void()>& task) const {
  auto outcome = std::async(std::launch::async, task);
  while (outcome.wait_for(kSignGap) != std::future_status::ready) show_life();
  outcome.get();
}

// What a lost agent has left unheard must not pass for a write of its successor's.
void RelayResults::enter_what_is_left(JobRun job) const {
  using results::Watch;
  const results::HostManifest manifest(site_of(order_), job.job);
  const Watch watch = may_be_watched(order_, manifest, job) ? Watch::kKept : Watch::kLapsed;
  manifest.await_entry(results::post_batch(manifest.inbox(), {}), job.run, watch);
}

void RelayResults::instruct(const fs::path& disk) const {
  results::Instructions instructions{is_apart_ ? Mode::kCopied : Mode::kShared, site_of(order_),
                                     LauncherManifest::jobs_in(order_.collect)};
  if (order_.collect.empty())
    instructions = {
        Mode::kDeferred, {.scratch = order_.scratch}, results::deferred_inboxes(order_.scratch)};
  if (instructions.mode == Mode::kShared)
    instructions.clock_lead =
        results::clock_lead_at(fs::path(order_.collect) / order_.marker).least;
  instructions.host = order_.host;
  leave_instructions(disk, instructions);
}

void RelayResults::take(JobRun job) {
  if (std::exchange(has_job_, true) || order_.collect.empty()) return;
  if (is_apart_ && has_missed_end_) {
    try {
      await([&] { enter_what_is_left(job); });
    } catch (const std::runtime_error& error) {
      failure_ = error.what();
      return;
    }
  }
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
  if (!files_) return failure_;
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
