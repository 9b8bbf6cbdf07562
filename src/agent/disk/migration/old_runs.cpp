#include "agent/disk/migration/old_runs.hpp"

#include <nlohmann/json.hpp>
#include <ranges>

namespace polder::migration {
namespace {

using nlohmann::json;

constexpr std::uint64_t kMostCountedRuns = 256;
constexpr Superstep kAnySuperstep{~std::uint64_t{0}};
constexpr Round kAnyRound{~std::uint64_t{0}};

// 0.3.0 lists them. Earlier releases only counted, and the files of 0.1.0 pass for those of run 0.
std::set<std::uint64_t> ancestors_of(std::uint64_t run, const json& fields) {
  auto runs = fields.value("ancestors", std::set<std::uint64_t>());
  const std::uint64_t oldest = runs.empty() ? run : *runs.begin();
  if (fields.contains("ancestors") && run_number(oldest) != oldest) return runs;
  for (std::uint64_t back = 1; back <= std::min(oldest, kMostCountedRuns); ++back)
    runs.insert(oldest - back);
  runs.insert(0);
  runs.erase(run);
  return runs;
}

// All its saves, but for those that 0.3.0 has gone on without in a run that may differ.
ChainLink::Source source_of(std::uint64_t run, const json& fields) {
  ChainLink::Source source{run, kAnySuperstep, true, kAnyRound};
  for (const json& start : fields.value("starts", json::array())) {
    const bool may_differ = start.value("may_differ", false) || fields.value("may_differ", false);
    if (!may_differ || run_number(run) >= run_number(start.at("run"))) continue;
    source.superstep = std::min(source.superstep, start.value("superstep", Superstep{}));
    source.passed = std::min(source.passed, start.value("passed", Round{}));
    source.has_halt_saves = source.has_halt_saves && start.value("resumes_a_halt", false) &&
                            start.value("origin_run", std::uint64_t{0}) == run;
  }
  return source;
}

}  // namespace

// No record says how far its run had got as it began, so all that it names counts as its own work.
ChainLink link_of(const DiskRecord& record, const json& fields) {
  const std::set<std::uint64_t> ancestors = ancestors_of(record.run, fields);
  const auto went_back_in = fields.value("went_back_in", std::uint64_t{0});
  ChainLink link{.parent = ancestors.empty() ? 0 : *ancestors.rbegin()};
  for (const std::uint64_t run : std::views::reverse(ancestors)) {
    link.followed[run] = {run < went_back_in ? kAnySuperstep : record.job_save, true};
    ChainLink::Source& source = link.sources.emplace_back(source_of(run, fields));
    if (run < went_back_in) source.superstep = std::min(source.superstep, record.job_save);
  }
  return link;
}

}  // namespace polder::migration
