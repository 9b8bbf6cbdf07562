#include "cli/launch/progress_display.hpp"

#include <algorithm>
#include <condition_variable>

#include "cli/status/history.hpp"
#include "cli/status/status_text.hpp"
#include "cli/terminal.hpp"
#include "model/errors.hpp"

namespace polder {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxTracedEvents = 200'000;

bool has_launcher(const RunOptions& options) {
  return launches_locally(options) || launches_remotely(options);
}

}  // namespace

ProgressDisplay::ProgressDisplay(const RunOptions& options, const Settings& settings)
    : options_(options),
      account_(std::chrono::system_clock::now(), workers_on_host(options, settings)) {
  if (!options.trace_file.empty()) {
    trace_.open(options.trace_file);
    if (!trace_) throw UsageError("cannot write --trace " + options.trace_file.string());
  }
  if (options.page != "off") page_.emplace(options.directory, options.page);
  if (has_launcher(options) && !options.start_over)
    expected_origin_ = last_job_save(options.directory);
}

void ProgressDisplay::start() {
  if (page_) terminal().say("status page at " + page_->url());
  const Duration gap = options_.summary || trace_.is_open() ? 50ms : 500ms;
  thread_ = std::jthread([this, gap](const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any pause;
    while (!pause.wait_for(lock, stop, gap, [&] { return stop.stop_requested(); })) look();
  });
}

void ProgressDisplay::take(std::optional<JobStatus> job) {
  const std::scoped_lock lock(mutex_);
  given_ = std::move(job);
}

void ProgressDisplay::look() {
  std::unique_lock lock(mutex_);
  std::optional<JobStatus> job = given_;
  lock.unlock();
  if (!job) job = read_job_status(options_.directory);
  if (!job) return;
  account_.observe(*job, std::chrono::system_clock::now());
  bool speaks_for_job = has_launcher(options_);
  for (const MachineStatus& machine : job->machines)
    speaks_for_job |= machine.report.status.is_root;
  terminal().set_progress(speaks_for_job && job->state == JobState::kRunning ? progress_line(*job)
                                                                             : "");
  if (!speaks_for_job) return;
  const auto has_started = [](const MachineStatus& one) { return one.report.status.started; };
  const bool has_begun =
      job->state == JobState::kRunning ||
      (job->state == JobState::kFinished && std::ranges::any_of(job->machines, has_started));
  if (has_begun && std::exchange(expected_origin_, {}) > Superstep{} && !job->resumed_from) {
    terminal().say("the last run's job save is on none of these disks, so the job starts anew");
  }
  for (const MachineStatus& machine : job->machines) {
    for (const std::string& hint : machine.report.hints) {
      if (hints_shown_.insert(hint).second) terminal().say("hint: " + hint);
    }
  }
}

void ProgressDisplay::finish() {
  thread_ = {};
  look();
  terminal().set_progress("");
  if (options_.summary) terminal().say(account_.summary());
  if (trace_.is_open()) {
    History history(options_.directory, kMaxTracedEvents, true);
    if (!(trace_ << to_text(account_.trace(history.read())) << std::endl)) {
      terminal().say("could not write all of " + options_.trace_file.string());
    }
  }
}

}  // namespace polder
