#include "protocol/lifecycle/lineage.hpp"

#include <algorithm>

namespace polder {
namespace {

constexpr std::size_t kMostAncestors = 64;

using Records = std::vector<const DiskRecord*>;

// Those of the last run of each history.
Records ends_of(Records records) {
  std::map<std::uint64_t, const DiskRecord*> runs;
  for (const DiskRecord* record : records) runs.emplace(record->run, record);
  std::erase_if(records, [&](const DiskRecord* record) {
    return std::any_of(runs.upper_bound(record->run), runs.end(), [&](const auto& later) {
      return descends_from(*later.second, record->run);
    });
  });
  return records;
}

// Whether it has done anything since their histories parted that `other` need not repeat.
bool may_have_strayed(const DiskRecord& record, const DiskRecord& other) {
  if (record.run == other.run) return false;
  return record.may_differ || record.fingerprint != other.fingerprint ||
         record.went_back_in != other.went_back_in ||
         std::ranges::any_of(record.starts, [&](const RunStart& start) {
           return start.may_differ && !descends_from(other, start.run);
         });
}

}  // namespace

bool descends_from(const DiskRecord& record, std::uint64_t run) {
  const std::uint64_t oldest = record.ancestors.empty() ? record.run : record.ancestors.front();
  return run == record.run || std::ranges::binary_search(record.ancestors, run) ||
         (run < oldest && run_number(run) != run_number(oldest));
}

std::vector<std::uint64_t> ancestors_after(const DiskRecord& last, std::uint64_t origin_run) {
  std::vector<std::uint64_t> ancestors = last.ancestors;
  ancestors.push_back(last.run);
  if (!descends_from(last, origin_run)) ancestors.push_back(origin_run);  // its record is lost
  std::ranges::sort(ancestors);
  if (ancestors.size() > kMostAncestors)
    ancestors.erase(ancestors.begin(), ancestors.end() - kMostAncestors);
  return ancestors;
}

ChosenHistory choose_history(const Records& records, const DiskRecord* archived) {
  const Records ends = ends_of(records);
  const DiskRecord& highest = **std::ranges::max_element(ends, {}, &DiskRecord::run);
  const bool may_differ = std::ranges::any_of(ends, [&](const DiskRecord* end) {
    return may_have_strayed(*end, highest) || may_have_strayed(highest, *end);
  });
  // If all compute the same, the furthest is the best. Otherwise the voters tell which got going
  // last: a run changes them only once its machines and its archive have recorded it.
  const DiskRecord* last = *std::ranges::max_element(ends, {}, [&](const DiskRecord* end) {
    return std::tuple(may_differ ? Superstep{} : end->job_save,
                      end->voters.edition.front() >> kRandomRunBits,
                      archived != nullptr && end->run == archived->run, end->run);
  });
  return {last, may_differ && std::ranges::count(ends, archived) > 0 && archived->run != last->run};
}

}  // namespace polder
