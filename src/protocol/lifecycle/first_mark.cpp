#include "protocol/lifecycle/first_mark.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "protocol/observations/trace_entries.hpp"

namespace polder {
namespace {

// Its version is above all runs from before the last one that could differ. Their logs are void.
// Its value names the runs of other histories whose output that one has replaced.
constexpr const char* kAlikeSinceEntry = "output.alike_since";

// Its version is the run whose log this one began with. Its value has that log's length by pod.
constexpr const char* kInheritedEntry = "output.inherited";
constexpr std::size_t kLengthDigits = 16;

Round passed(const Save& save) { return save.position[kJobLevel].passed; }

Round earliest_round(const Plan& plan) {
  return passed(std::ranges::min(plan.origins, {}, passed));
}

NamedEntry entry_of(const DiskRecord& record, const char* name) {
  return record.entries.contains(name) ? record.entries.at(name) : NamedEntry();
}

bool is_in_history(std::uint64_t run, const DiskRecord& last) {
  return run == last.run || last.link.descends_from(run);
}

NamedEntry lengths_of(const CauseLog& log) {
  NamedEntry lengths{log.run};
  for (const auto& [pod, causes] : log.pods)
    lengths.value += fmt::format("{:0{}x}", causes.until, kLengthDigits);
  return lengths;
}

// Then the last run's saves agree with it, although that run may have halted with no log of its
// own.
bool was_inherited(const CauseLog& log, const DiskRecord& last) {
  const NamedEntry known = entry_of(last, kInheritedEntry);
  const NamedEntry found = lengths_of(log);
  if (found.version != known.version || found.value.size() != known.value.size()) return false;
  for (std::size_t at = 0; at < found.value.size(); at += kLengthDigits) {
    if (found.value.substr(at, kLengthDigits) > known.value.substr(at, kLengthDigits)) return false;
  }
  return true;
}

bool fits(const CauseLog& log, const DiskRecord& last, const Plan& plan) {
  if (log.job != plan.job || log.run < entry_of(last, kAlikeSinceEntry).version) return false;
  if (log.run < plan.origin_run && !was_inherited(log, last)) return false;
  if (!is_in_history(log.run, last)) return false;
  return log.pods.size() == plan.origins.size() &&
         std::ranges::all_of(log.pods, [&](const auto& pod) {
           return index(pod.first) < plan.origins.size() &&
                  pod.second.from <= plan.origins[index(pod.first)].position.ordinal();
         });
}

// A run's log begins with all that the runs before it need.
NamedEntry reach_of(const CauseLog& log) { return {log.run, log.extent().mark().value}; }

// Output waits for all holders, so the longest log has it all.
const CauseLog* find_longest(const std::vector<Volunteer>& disks, const DiskRecord& last,
                             const Plan& plan) {
  const CauseLog* longest = nullptr;
  for (const Volunteer& disk : disks) {
    for (const CauseLog& log : disk.causes) {
      if (fits(log, last, plan) && (longest == nullptr || reach_of(log) > reach_of(*longest)))
        longest = &log;
    }
  }
  return longest;
}

// The job's superstep at the log's last value. None if the origins have passed all its values.
std::optional<Superstep> last_value_of(const CauseLog& log, const Plan& plan) {
  std::optional<Superstep> last;
  for (const auto& [pod, causes] : log.pods) {
    for (const auto& [ordinal, at] : causes.observed) {
      if (index(pod) >= plan.origins.size() ||
          ordinal >= plan.origins[index(pod)].position.ordinal())
        last = std::max(last, {at.position[kJobLevel].superstep});
    }
  }
  return last;
}

std::optional<CauseSource> source_of(const CauseLog& log, const std::vector<Volunteer>& disks,
                                     const Plan& plan) {
  const std::optional<Superstep> last = last_value_of(log, plan);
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

// The runs of other histories whose own values beyond the origins are on some disk, as when a
// backup was copied over their folders. What they computed is not known, so their logs cannot be
// replayed.
std::set<std::string> rival_authors(const std::vector<Volunteer>& disks, const DiskRecord& last,
                                    const Plan& plan) {
  std::set<std::string> rivals;
  for (const Volunteer& disk : disks) {
    for (const CauseLog& log : disk.causes) {
      if (log.job == last.job && !is_in_history(log.author, last) && last_value_of(log, plan))
        rivals.insert(fmt::format("{:016x} ", log.author));
    }
  }
  return rivals;
}

// Whether a record tells of output that rests on more than `log`, which may be null.
bool falls_short(const CauseLog* log, const DiskRecord& last) {
  return last.needs_causes &&
         (log == nullptr || reach_of(*log) < entry_of(last, kShownCausesEntry));
}

// Also those of logs that are not replayed: what they tell of has been done all the same.
void gather_traces(const std::vector<Volunteer>& disks, Plan& plan) {
  for (const Volunteer& disk : disks) {
    for (const CauseLog& log : disk.causes) {
      if (log.job == plan.job) take_newer(plan.entries, trace_entries_of(log));
    }
  }
}

}  // namespace

void choose_first_mark(const DiskRecord& last, bool is_changed, std::size_t seat_count,
                       const std::vector<Volunteer>& disks, Plan& plan) {
  const Round earliest = earliest_round(plan);
  const CauseLog* log = find_longest(disks, last, plan);
  const std::set<std::string> rivals = rival_authors(disks, last, plan);
  const bool has_new_rival = std::ranges::any_of(rivals, [&](const std::string& rival) {
    return entry_of(last, kAlikeSinceEntry).value.find(rival) == std::string::npos;
  });
  const bool lacks_causes = has_new_rival || falls_short(log, last);
  const bool moves_cells = plan.entries.contains(kSeesSeatsEntry) && last.seat_count != seat_count;
  plan.may_differ = is_changed || moves_cells || lacks_causes || plan.superstep < last.job_save;
  // A timeline is left at one superstep of the job, and a halt's saves do not lie at one.
  const bool replays_values = log != nullptr && last_value_of(*log, plan);
  if (plan.may_differ || !(replays_values || plan.resumes_a_halt))
    plan.entries.erase(kTimelineEntry);
  gather_traces(disks, plan);

  // Beyond the last line a run may observe otherwise, and print where the last run did not.
  plan.printed =
      last.observes ? std::min(last.printed, std::max(last.last_line, earliest)) : last.printed;
  plan.last_line = last.last_line;
  if (plan.may_differ) {
    plan.printed = std::min(plan.printed, earliest);
    plan.last_line = std::min(plan.last_line, earliest);
    // The mark may lag. Only a stop is known to print nothing further.
    plan.prints_again = !last.was_stopped || has_new_rival ||
                        plan.printed < (is_changed ? last.printed : last.last_line);
    NamedEntry& alike = plan.entries[kAlikeSinceEntry] = {last.run + 1};
    for (const std::string& rival : rivals) alike.value += rival;
  } else {
    if (log != nullptr) {
      plan.causes = source_of(*log, disks, plan);
      plan.entries[kInheritedEntry] = lengths_of(*log);
    }
    // A halt's saves have fewer copies than a job save, and may be lost while their output stands.
    plan.needs_causes = plan.causes || (plan.resumes_a_halt && last.observes);
  }
  for (const Save& origin : plan.origins) {
    if (is_line(origin)) plan.printed = std::max(plan.printed, passed(origin));
  }
}

}  // namespace polder
