#include "cli/status/laggards.hpp"

#include <algorithm>

namespace polder {
namespace {

constexpr Duration kNoticeableWait = std::chrono::seconds(1);

bool is_quiet(const WorkerReport& worker) { return worker.quiet >= kNoticeableWait; }

void find_late_pods(const JobStatus& job, Level level, std::set<Pod>& late) {
  const auto progress = [&](Pod pod) {
    const Position& position = job.pods[index(pod)].position;
    return index(level) < position.levels.size() ? position[level] : Progress();
  };
  for (Pod first{}; index(first) < job.pods.size();) {
    const Range<Pod> group = job.shape.pods(level, first);
    Round awaited{};
    Round sent_by_all{~std::uint64_t{0}};
    for (const Pod pod : group) {
      if (!is_known(job.pods[index(pod)])) continue;
      const Progress at = progress(pod);
      if (at.sent > at.passed) awaited = std::max(awaited, at.sent);
      sent_by_all = std::min(sent_by_all, at.sent);
    }
    for (const Pod pod : group) {
      const Progress at = progress(pod);
      const bool waits_itself = at.sent > at.passed && at.sent > sent_by_all;
      if (is_known(job.pods[index(pod)]) && at.sent < awaited && !waits_itself) late.insert(pod);
    }
    first = first + group.count;
  }
}

std::vector<Rank> find_late_ranks(const JobStatus& job) {
  std::map<Pod, std::vector<WorkerReport>> workers;
  for (const MachineStatus& machine : job.machines) {
    if (!machine.live) continue;
    for (const WorkerReport& worker : machine.report.workers) {
      workers[job.shape.pod_of(worker.rank)].push_back(worker);
    }
  }
  std::vector<Rank> late;
  for (const auto& [pod, members] : workers) {
    const auto [last, first] = std::ranges::minmax(members, {}, &WorkerReport::ordinal);
    for (const WorkerReport& worker : members) {
      const bool is_behind = worker.ordinal == last.ordinal && worker.ordinal < first.ordinal;
      if (is_behind && is_quiet(worker)) late.push_back(worker.rank);
    }
  }
  std::ranges::sort(late);
  return late;
}

}  // namespace

std::optional<Straggler> straggler_of(const JobStatus& job) {
  if (job.state != JobState::kRunning) return std::nullopt;
  std::vector<const Member*> members;
  std::vector<MachineFigures> figures;
  std::optional<Straggler> found_by_a_leader;
  for (const MachineStatus& machine : job.machines) {
    const Status& status = machine.report.status;
    if (!machine.live || !status.pod) continue;
    if (status.straggler && is_seated(job, status.straggler->member.id))
      found_by_a_leader = status.straggler;
    if (status.figures.span == Duration()) continue;
    members.push_back(&machine.report.member);
    figures.push_back(status.figures);
  }
  // Under --join, only the leaders know the figures of other machines. And a machine holds up its
  // own pod well before the others notice.
  std::optional<Holdup> holdup = job.elsewhere.empty() ? find_holdup(figures) : std::nullopt;
  const bool do_leaders_know_more = found_by_a_leader && found_by_a_leader->holdup.is_slow;
  if (!holdup || (!holdup->is_slow && do_leaders_know_more)) return found_by_a_leader;
  return Straggler{*members[holdup->machine], std::move(*holdup)};
}

Laggards laggards_of(const JobStatus& job) {
  if (job.state != JobState::kRunning) return {};
  std::set<Pod> pods;
  // Reports are of slightly different moments, so pods that all keep moving only seem to differ.
  const bool is_held_up = std::ranges::any_of(job.machines, [](const MachineStatus& machine) {
    return machine.live && std::ranges::any_of(machine.report.workers, is_quiet);
  });
  for (const Level level : job.shape.levels()) {
    if (is_held_up && level != job.shape.pod_level()) find_late_pods(job, level, pods);
  }
  for (const Pod pod : job.shape.pods(kJobLevel, Pod{})) {
    if (job.pods[index(pod)].recovering) pods.insert(pod);
  }
  return {{pods.begin(), pods.end()}, find_late_ranks(job)};
}

}  // namespace polder
