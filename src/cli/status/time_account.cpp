#include "cli/status/time_account.hpp"

#include <fmt/core.h>

#include "cli/status/status_text.hpp"

namespace polder {
namespace {

constexpr std::size_t kMaxSamples = 2048;

TimeSpent difference(TimeSpent later, const TimeSpent& earlier) {
  add(later, earlier, -1);
  return later;
}

std::string level_name(std::size_t level, std::size_t depth) {
  if (level + 1 == depth) return "the pod";
  return level == 0 ? "the job" : fmt::format("level {}", level);
}

// Perfetto shows each process as a group of tracks. The job is the first, and each pod one more.
std::size_t process_of(std::optional<Pod> pod) { return pod ? index(*pod) + 2 : 1; }

Json process_name(std::optional<Pod> pod) {
  const std::string name = pod ? fmt::format("pod {}", index(*pod)) : "job";
  return {
      {"ph", "M"}, {"name", "process_name"}, {"pid", process_of(pod)}, {"args", {{"name", name}}}};
}

}  // namespace

std::vector<std::pair<std::string, Duration>> activities(const TimeSpent& spent) {
  std::vector<std::pair<std::string, Duration>> parts{{"computing", spent.total}};
  for (std::size_t level = spent.waiting.size(); level-- > 0;) {
    parts.emplace_back("waiting for " + level_name(level, spent.waiting.size()),
                       spent.waiting[level]);
  }
  parts.emplace_back("reading on demand", spent.reading);
  parts.emplace_back("saving", spent.saving);
  parts.emplace_back("restoring", spent.restoring);
  Duration& computing = parts.front().second;
  for (std::size_t part = 1; part < parts.size(); ++part) computing -= parts[part].second;
  computing = std::max(computing, Duration());
  return parts;
}

void TimeAccount::observe(const JobStatus& job, WallTime now) {
  now_ = now;
  if (job.state == JobState::kStarting) return;
  started_ = started_.value_or(now);
  pods_.resize(std::max(pods_.size(), job.pods.size()));
  for (const MachineStatus& machine : job.machines) {
    const AgentReport& report = machine.report;
    stencil_.observe(report);
    if (!report.status.pod) continue;
    const TimeSpent before = std::exchange(counted_[report.member.id], report.spent);
    add(pods_.at(index(*report.status.pod)).spent, difference(report.spent, before));
  }
  for (const Pod pod : Range<Pod>{{}, job.pods.size()}) follow(pod, job.pods[index(pod)]);
  if (samples_.empty() || now >= samples_.back().time + sample_gap_ || job.has_ended()) sample();
}

void TimeAccount::follow(Pod pod, const PodStatus& status) {
  PodAccount& account = pods_[index(pod)];
  if (account.advanced == WallTime()) account.advanced = now_;
  if (status.view.rollbacks > std::exchange(account.rollbacks, status.view.rollbacks) &&
      !account.open_outage) {
    account.open_outage = outages_.size();
    outages_.push_back({pod, account.advanced, now_});
  }
  const bool has_advanced = status.position.ordinal() > account.furthest;
  if (has_advanced) {
    account.furthest = status.position.ordinal();
    account.advanced = now_;
  }
  if (!account.open_outage || status.recovering) return;
  Outage& outage = outages_[*account.open_outage];
  outage.restored = outage.restored.value_or(now_);
  if (!has_advanced) return;
  outage.replayed = now_;
  account.open_outage.reset();
}

// The samples are running totals, so dropping every other one loses only detail.
void TimeAccount::sample() {
  if (samples_.size() == kMaxSamples) {
    std::erase_if(samples_, [odd = true](const Sample&) mutable { return odd = !odd; });
    sample_gap_ *= 2;
  }
  Sample& added = samples_.emplace_back(Sample{now_});
  for (const PodAccount& pod : pods_) added.pods.push_back(pod.spent);
}

std::array<std::pair<const char*, Duration>, 3> TimeAccount::phases(const Outage& outage) const {
  const WallTime restored = outage.restored.value_or(now_);
  return {{{"detection", outage.detected - outage.stalled},
           {"restore", restored - outage.detected},
           {"replay", outage.replayed.value_or(now_) - restored}}};
}

std::string TimeAccount::average_worker(Duration elapsed) const {
  TimeSpent spent;
  for (const PodAccount& pod : pods_) add(spent, pod.spent);
  std::string text = fmt::format("where the average worker's {:.1f} s went:", seconds(elapsed));
  Duration rest = elapsed;
  const auto add_row = [&](std::string_view name, Duration part) {
    text += fmt::format("\n  {:<24}{:>9.1f} s {:>5.1f}%", name, seconds(part),
                        100 * seconds(part) / seconds(elapsed));
    rest -= part;
  };
  for (const auto& [activity, part] : activities(spent)) add_row(activity, part / workers_);
  add_row("starting, ending, lost", std::max(rest, Duration()));
  return text;
}

std::string TimeAccount::summary() const {
  const Duration elapsed = now_ - began_;
  std::string text = stencil_.empty() ? average_worker(elapsed) : stencil_.table(elapsed);
  if (outages_.empty()) return text;

  std::size_t rollbacks = 0;
  for (const PodAccount& pod : pods_) rollbacks += pod.rollbacks;
  text += fmt::format("\nwithin that, {} held up a pod for:", counted(rollbacks, "rollback"));
  for (std::size_t phase = 0; phase < 3; ++phase) {
    Duration sum{};
    Duration worst{};
    for (const Outage& outage : outages_) {
      sum += phases(outage)[phase].second;
      worst = std::max(worst, phases(outage)[phase].second);
    }
    text += fmt::format("\n  {:<24}{:>9.1f} s, at most {:.1f} s at a time",
                        phases(outages_.front())[phase].first, seconds(sum), seconds(worst));
  }
  return text;
}

double TimeAccount::microseconds(WallTime time) const { return seconds(time - began_) * 1e6; }

void TimeAccount::trace_shares(Json& events) const {
  for (std::size_t later = 1; later < samples_.size(); ++later) {
    const Sample& earlier = samples_[later - 1];
    for (const Pod pod : Range<Pod>{{}, earlier.pods.size()}) {
      const TimeSpent spent =
          difference(samples_[later].pods[index(pod)], earlier.pods[index(pod)]);
      if (spent.total <= Duration()) continue;
      Json shares;
      for (const auto& [activity, part] : activities(spent)) {
        shares[activity] = std::round(1000 * seconds(part) / seconds(spent.total)) / 10;
      }
      events.push_back({{"ph", "C"},
                        {"name", "%"},
                        {"pid", process_of(pod)},
                        {"ts", microseconds(earlier.time)},
                        {"args", shares}});
    }
  }
}

Json TimeAccount::trace(const std::deque<Json>& history) const {
  Json events = Json::array({process_name(std::nullopt)});
  const auto add_slice = [&](const char* name, std::optional<Pod> pod, WallTime from,
                             Duration span) {
    events.push_back({{"ph", "X"},
                      {"name", name},
                      {"pid", process_of(pod)},
                      {"tid", process_of(pod)},
                      {"ts", microseconds(from)},
                      {"dur", seconds(span) * 1e6}});
  };
  const WallTime started = started_.value_or(now_);
  add_slice("starting", std::nullopt, began_, started - began_);
  add_slice("running", std::nullopt, started, now_ - started);
  for (const Pod pod : Range<Pod>{{}, pods_.size()}) events.push_back(process_name(pod));
  for (const Outage& outage : outages_) {
    WallTime from = outage.stalled;
    for (const auto& [name, span] : phases(outage)) {
      add_slice(name, outage.pod, std::exchange(from, from + span), span);
    }
  }
  trace_shares(events);
  for (Json event : history) {
    const double since_began = event["time"].get<double>() - seconds(began_.time_since_epoch());
    if (since_began < 0) continue;  // of an earlier run
    std::optional<Pod> pod;
    if (event["pod"].is_number()) pod = event["pod"].get<Pod>();
    events.push_back({{"ph", "i"},
                      {"s", "p"},
                      {"name", event["kind"]},
                      {"pid", process_of(pod)},
                      {"ts", since_began * 1e6},
                      {"args", event}});
  }
  return {{"displayTimeUnit", "ms"}, {"traceEvents", events}};
}

}  // namespace polder
