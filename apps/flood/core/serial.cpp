#include "core/serial.hpp"

#include <algorithm>

#include "core/digest.hpp"
#include "core/first_evidence.hpp"
#include "core/flood_times.hpp"
#include "core/high_water.hpp"
#include "core/reference.hpp"
#include "core/requirements.hpp"
#include "core/updates.hpp"

namespace flood {
namespace {

// All that a run hands to Results.
class Record {
 public:
  Record(const Problem& problem, Reference& model)
      : problem_(&problem),
        meters_(std::make_shared<StructureMeters>(problem)),
        high_water_(std::make_shared<HighWater>(problem)),
        grid_(problem.grid()),
        planes_(7 * grid_.size()) {
    read_earlier_peaks(problem, peaks(), hazard_peaks());
    after(
        start_of(problem),
        {.bed = meters_->breaches()
                    .lowered(model.ground(), model.switchboard().nodes(), problem.start_time, grid_)
                    .bed},
        model);
  }

  void after(const Tick& tick, const Model::Outcome& outcome, Reference& model) {
    const Water water = model.water();
    record_times(*problem_, tick, water.depth, peaks(), grid_);
    for_each_cell(grid_, [&, peaks = peaks()](Index row, Index column) {
      float& greatest = *peaks.greatest_depth.at(row, column);
      const float depth = *water.depth.at(row, column);
      if (greatest < problem_->arrival_depth && depth >= problem_->arrival_depth)
        *peaks.arrival_time.at(row, column) = static_cast<float>(tick.end());
      greatest = std::max(greatest, depth);
    });
    if (problem_->hazard != Hazard::kNone) model.record_hazards(hazard_peaks());
    if (problem_->records.peak_height)
      record_heights(*problem_, tick, model.ground().bed, outcome.bed, water.depth, peaks(), grid_);
    ledger_.add(high_water_->at_gauges(tick, outcome.bed, water.depth, grid_));
    ledger_.add_moved(tick.report, outcome.moved);
    if (!tick.ends_report) return;
    // A longer duration may have moved the report.
    readings_.resize(tick.report);
    readings_.emplace_back().add_readings(tick.report, *problem_, *meters_, model.ground(), water,
                                          model.switchboard().nodes(), grid_);
  }

  void write(const Results& results, Reference& model, const Clock& clock,
             const std::vector<FeedRow>& forcing) {
    for (const Ledger& readings : readings_) ledger_.add(readings);
    const auto reports = make_reports(*problem_, ledger_.entries(), clock.next_report());
    write_alone(results,
                {clock.time(), reports, forcing, model.switchboard().records(),
                 warnings_in(*problem_, ledger_.entries(), reports)},
                final_cells(model.ground(), model.water(), peaks(), hazard_peaks(),
                            meters_->breaches().bed_at(clock.time(), model.ground(),
                                                       model.switchboard().nodes(), grid_)));
  }

 private:
  Plane<float> plane(std::size_t number) { return {&planes_[number * grid_.size()], grid_}; }
  Peaks peaks() { return {plane(0), plane(1), plane(4), plane(5), plane(6)}; }
  HazardPeaks hazard_peaks() { return {plane(2), plane(3)}; }

  const Problem* problem_;
  std::shared_ptr<const StructureMeters> meters_;
  std::shared_ptr<const HighWater> high_water_;
  Window grid_;
  std::vector<float> planes_;
  Ledger ledger_;
  std::vector<Ledger> readings_;  // by report
};

// Returns whether the problem has changed.
bool take_news(Updates& updates, double now) {
  const Updates::News news = updates.look(now);
  tell(news.refusals);
  std::vector<FeedRow> rows = updates.taken();
  if (!rows.empty()) tell(updates.describe(news.rows));
  std::ranges::copy(news.rows, std::back_inserter(rows));
  return updates.catch_up(rows);
}

}  // namespace

Summary run_serial(const Problem& given, Results* results) {
  Updates updates(given);
  take_news(updates, given.start_time);
  const Problem& problem = updates.problem();
  const Window grid = problem.grid();
  check_rain_grids(problem, grid);
  if (problem.check_gaps) problem.check_gaps(problem, grid, {});
  const std::vector<Finding> findings = search_cells(problem, grid);
  check_findings(problem, findings);
  tell(remarks_on(problem, findings));
  std::optional<Reference> model(problem);
  std::optional<Record> record;
  if (results) record.emplace(problem, *model);

  const auto levels = [&] { return Levels(model->ground().bed, model->water().depth, grid); };
  Clock clock = Clock::from(problem, first_evidence(problem, model->water().depth.part(grid)),
                            {problem.start_time}, levels());
  const WaterBuffer kept(grid);
  while (!clock.finished(problem)) {
    copy(model->water(), kept.water(), grid);
    const std::optional<Record> kept_record = record;
    const Switchboard kept_nodes = model->switchboard();
    Survey found;
    Soundings depths;
    do {
      const Tick tick = clock.next(problem);
      const Model::Outcome outcome = model->step(tick);
      found = found | outcome.found;
      if (tick.is_sounded) depths.add(model->water().depth, grid, problem.dry_depth);
      if (record) record->after(tick, outcome, *model);
    } while (!clock.ends_period(problem));
    if (clock.awaits_review() && !clock.review(problem, found, depths, levels())) {
      copy(kept.water(), model->water(), grid);
      model->switchboard() = kept_nodes;
      record = kept_record;
    } else if (take_news(updates, clock.time())) {
      clock.follow(problem);
      copy(model->water(), kept.water(), grid);
      Switchboard nodes = model->switchboard();
      copy(kept.water(), model.emplace(problem).water(), grid);
      model->switchboard() = std::move(nodes);
    }
  }
  if (record) record->write(*results, *model, clock, updates.taken());
  return {clock.steps(), clock.steps_taken_back(), digest(model->water(), grid)};
}

}  // namespace flood
