#include "protocol/lifecycle/first_mark.hpp"

#include <algorithm>

namespace polder {
namespace {

// Its version is above all runs from before the last one that could differ. Their logs are void.
constexpr const char* kAlikeSinceEntry = "output.alike_since";

Round passed(const Save& save) { return save.position[kJobLevel].passed; }

Round earliest_round(const Plan& plan) {
  return passed(std::ranges::min(plan.origins, {}, passed));
}

bool fits(const CauseLog& log, const DiskRecord& last, const Plan& plan) {
  const auto alike = plan.entries.find(kAlikeSinceEntry);
  const std::uint64_t first_run =
      std::max(plan.origin_run, alike == plan.entries.end() ? 0 : alike->second.version);
  if (log.job != plan.job || log.run < first_run) return false;
  if (log.run != last.run && !last.link.descends_from(log.run)) return false;
  return log.pods.size() == plan.origins.size() &&
         std::ranges::all_of(log.pods, [&](const auto& pod) {
           return index(pod.first) < plan.origins.size() &&
                  pod.second.from <= plan.origins[index(pod.first)].position.ordinal();
         });
}

// A run's log begins with the last run's. Output waits for all holders, so the longest has it all.
const CauseLog* find_longest(const std::vector<Volunteer>& disks, const DiskRecord& last,
                             const Plan& plan) {
  const auto length = [](const CauseLog& log) {
    std::uint64_t sum = index(log.round);
    for (const auto& [pod, causes] : log.pods) sum += causes.until;
    return std::pair(log.run, sum);
  };
  const CauseLog* longest = nullptr;
  for (const Volunteer& disk : disks) {
    for (const CauseLog& log : disk.causes) {
      if (fits(log, last, plan) && (longest == nullptr || length(log) > length(*longest)))
        longest = &log;
    }
  }
  return longest;
}

// None if the origins have passed all its values.
std::optional<CauseSource> source_of(const CauseLog& log, const std::vector<Volunteer>& disks,
                                     const Plan& plan) {
  std::optional<Superstep> last;
  for (const auto& [pod, causes] : log.pods) {
    for (const auto& [ordinal, at] : causes.observed) {
      if (ordinal >= plan.origins[index(pod)].position.ordinal())
        last = std::max(last, {at.position[kJobLevel].superstep});
    }
  }
  if (!last) return std::nullopt;
  CauseSource source{log.run, *last};
  const auto is_same = [&](const CauseLog& other) {
    return other.job == log.job && other.run == log.run && other.extent() == log.extent();
  };
  for (const Volunteer& disk : disks) {
    if (std::ranges::any_of(disk.causes, is_same)) source.holders.push_back(disk.member);
  }
  return source;
}

// As when a backup was copied over the folders. What that run computed is not known, so its log
// cannot be replayed.
bool has_log_of_a_forgotten_run(const std::vector<Volunteer>& disks, const DiskRecord& last) {
  std::set<std::uint64_t> later;
  for (const Volunteer& disk : disks) {
    for (const CauseLog& log : disk.causes) {
      if (log.job == last.job && run_number(log.run) > run_number(last.run)) later.insert(log.run);
    }
  }
  for (const Volunteer& disk : disks) {
    if (disk.record) later.erase(disk.record->run);
    if (disk.archived.record) later.erase(disk.archived.record->run);
  }
  return !later.empty();
}

// Whether any disk tells of output that rests on more than `log`, which may be null.
bool has_shown_more_than(const CauseLog* log, const DiskRecord& last,
                         const std::vector<Volunteer>& disks, const Plan& plan) {
  if (has_log_of_a_forgotten_run(disks, last)) return true;
  if (!last.needs_causes) return false;
  if (log == nullptr || std::max(log->round, earliest_round(plan)) < last.last_line) return true;
  // Zarr writes have no mark. But a run that was handed no values needs only those of its own log.
  const bool began_from_a_halt =
      !last.link.sources.empty() && last.link.sources.front().has_halt_saves;
  return log->run != last.run && !began_from_a_halt && !source_of(*log, disks, plan);
}

}  // namespace

void choose_first_mark(const DiskRecord& last, bool is_changed, std::size_t seat_count,
                       const std::vector<Volunteer>& disks, Plan& plan) {
  const Round earliest = earliest_round(plan);
  const CauseLog* log = find_longest(disks, last, plan);
  const bool lacks_causes = has_shown_more_than(log, last, disks, plan);
  const bool moves_cells = plan.entries.contains(kSeesSeatsEntry) && last.seat_count != seat_count;
  plan.may_differ = is_changed || moves_cells || lacks_causes || plan.superstep < last.job_save;

  // Beyond the last line a run may observe otherwise, and print where the last run did not.
  plan.printed =
      last.observes ? std::min(last.printed, std::max(last.last_line, earliest)) : last.printed;
  plan.last_line = last.last_line;
  if (plan.may_differ) {
    plan.printed = std::min(plan.printed, earliest);
    plan.last_line = std::min(plan.last_line, earliest);
    // The mark may lag. Only a stop is known to print nothing further.
    plan.prints_again = !last.was_stopped || has_log_of_a_forgotten_run(disks, last) ||
                        plan.printed < (is_changed ? last.printed : last.last_line);
    plan.entries[kAlikeSinceEntry].version = last.run + 1;
  } else {
    if (log != nullptr) plan.causes = source_of(*log, disks, plan);
    // A halt's saves have fewer copies than a job save, and may be lost while their output stands.
    plan.needs_causes = plan.causes || (plan.resumes_a_halt && last.observes);
  }
  for (const Save& origin : plan.origins) {
    if (is_line(origin)) plan.printed = std::max(plan.printed, passed(origin));
  }
}

}  // namespace polder
