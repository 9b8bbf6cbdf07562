#include "core/serial.hpp"

#include <algorithm>

#include "core/cell_loops.hpp"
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
        cells_(problem.grid().size()),
        speeds_(problem.hazard != Hazard::kNone ? cells_.size() : 0),
        hazards_(speeds_.size()) {}

  void after(const Tick& tick, const Volumes& moved, Reference& model) {
    const Water water = model.water();
    const Plane<FinalCell> cells{cells_.data(), problem_.grid()};
    for (Index row = 0; row < problem_.rows; ++row) {
      for (Index column = 0; column < problem_.columns; ++column) {
        FinalCell& cell = *cells.at(row, column);
        cell.depth = *water.depth.at(row, column);
        if (cell.greatest_depth < problem_.dry_depth)
          cell.arrival_time = static_cast<float>(tick.end());
        cell.greatest_depth = std::max(cell.greatest_depth, cell.depth);
      }
    }
    const Window grid = problem_.grid();
    if (problem_.hazard != Hazard::kNone) {
      record_hazards(problem_, model.water_before(),
                     {{speeds_.data(), grid}, {hazards_.data(), grid}}, grid);
    }
    accounts_[tick.report].moved += moved;
    if (!tick.ends_report) return;
    accounts_[tick.report].stored = stored_volume(water, grid);
    std::ranges::copy(read_gauges(problem_, model.ground(), water, grid, tick.report),
                      std::back_inserter(entries_));
    std::ranges::copy(read_lines(problem_, water, grid, tick.report),
                      std::back_inserter(line_entries_));
  }

  void write(const Results& results) {
    const Window grid = problem_.grid();
    std::vector<float> bed(grid.size());
    read_bed(problem_, {bed.data(), grid});
    for (std::size_t cell = 0; cell < bed.size(); ++cell) cells_[cell].bed = bed[cell];
    for (std::size_t cell = 0; cell < speeds_.size(); ++cell) {
      cells_[cell].greatest_speed = speeds_[cell];
      cells_[cell].greatest_hazard = hazards_[cell];
    }
    write_alone(results, make_reports(problem_, accounts_, entries_, line_entries_),
                {cells_.data(), grid});
  }

 private:
  const Problem& problem_;
  std::vector<Account> accounts_;
  std::vector<GaugeEntry> entries_;
  std::vector<LineEntry> line_entries_;
  std::vector<FinalCell> cells_;
  std::vector<float> speeds_;
  std::vector<float> hazards_;
};

}  // namespace

Summary run_serial(const Problem& problem, Results* results) {
  check_rain_grids(problem, problem.grid());
  Reference model(problem);
  std::optional<Record> record;
  if (results) record.emplace(problem).after(kStart, {}, model);

  const Window grid = problem.grid();
  Clock clock(problem, survey(model.water(), grid, problem.dry_depth));
  const WaterBuffer at_start(grid);
  while (!clock.finished(problem)) {
    copy(model.water(), at_start.water(), grid);
    const std::optional<Record> record_at_start = record;
    float deepest = 0;
    while (!clock.finished(problem) && !clock.awaits_review()) {
      const Tick tick = clock.next(problem);
      const Model::Outcome outcome = model.step(tick);
      deepest = std::max(deepest, outcome.deepest);
      if (record) record->after(tick, outcome.moved, model);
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
