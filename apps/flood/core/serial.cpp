#include "core/serial.hpp"

#include <algorithm>

#include "core/digest.hpp"
#include "core/ledger.hpp"
#include "core/reference.hpp"

namespace flood {
namespace {

// All that a run hands to Results.
class Record {
 public:
  explicit Record(const Problem& problem)
      : problem_(problem),
        accounts_(report_count(problem)),
        depth_(problem.grid().size()),
        greatest_(depth_.size()),
        arrival_(depth_.size(), kNever) {}

  void after(const Tick& tick, Reference& model) {
    const Water water = model.water();
    std::size_t cell = 0;
    for (Index row = 0; row < problem_.rows; ++row) {
      for (Index column = 0; column < problem_.columns; ++column, ++cell) {
        depth_[cell] = *water.depth.at(row, column);
        greatest_[cell] = std::max(greatest_[cell], depth_[cell]);
        if (arrival_[cell] == kNever && depth_[cell] >= problem_.dry_depth) {
          arrival_[cell] = static_cast<float>(tick.end());
        }
      }
    }
    accounts_[tick.report].moved += model.forcing().take_volumes();
    if (!tick.ends_report) return;
    const Window grid = problem_.grid();
    accounts_[tick.report].stored = stored_volume(water, grid);
    std::ranges::copy(read_gauges(problem_, model.ground(), water, grid, tick.report),
                      std::back_inserter(entries_));
  }

  void write(Results& results) const {
    const Window grid = problem_.grid();
    results.write_reports(make_reports(problem_, accounts_, entries_));
    const std::vector<float> bed = read_field(problem_.bed, grid, grid, kWall);
    results.write_band({grid, bed, depth_, greatest_, arrival_});
    results.finish();
  }

 private:
  const Problem& problem_;
  std::vector<Account> accounts_;
  std::vector<GaugeEntry> entries_;
  std::vector<float> depth_;
  std::vector<float> greatest_;
  std::vector<float> arrival_;
};

}  // namespace

Summary run_serial(const Problem& problem, Results* results) {
  Reference model(problem);
  std::optional<Record> record;
  if (results) record.emplace(problem).after(kStart, model);

  const Window grid = problem.grid();
  Clock clock(problem, survey(model.water(), grid, problem.dry_depth));
  const WaterBuffer at_start(grid);
  while (!clock.finished(problem)) {
    copy(model.water(), at_start.water(), grid);
    const std::optional<Record> record_at_start = record;
    float deepest = 0;
    while (!clock.finished(problem) && !clock.awaits_review()) {
      const Tick tick = clock.next(problem);
      deepest = std::max(deepest, model.step(tick));
      if (record) record->after(tick, model);
    }
    if (problem.time_step) break;
    const Survey end = survey(model.water(), grid, problem.dry_depth);
    if (clock.review(problem, {std::max(deepest, end.deepest), end.fastest})) continue;
    copy(at_start.water(), model.water(), grid);
    if (record) record.emplace(*record_at_start);
  }
  if (record) record->write(*results);
  return {clock.steps(), clock.steps_taken_back(), digest(model.water(), problem.grid())};
}

}  // namespace flood
