#include "cluster/recorder.hpp"

#include <utility>

#include "cluster/swap.hpp"
#include "core/cell_loops.hpp"
#include "core/flood_times.hpp"

namespace flood {
namespace {

// The period of entries that no step can take back.
constexpr Index kLongAgo = -1;

}  // namespace

Recorder::Recorder(polder::Job& job, const Problem& problem, const Fields& fields)
    : job_(job),
      problem_(problem),
      fields_(fields),
      meters_(problem),
      high_water_(problem),
      settled_(job.list<Ledger::Entry>("ledger")),
      collected_(job.list<Ledger::Entry>("collected ledgers")),
      mail_(job, "ledgers"),
      writer_(job) {}

void Recorder::start(const polder::Step& step, const Slice& own) {
  read_earlier_peaks(problem_, fields_.peaks(own), fields_.hazard_peaks(own));
  const GroundView ground = meters_.breaches().lowered(fields_.ground(own), fields_.nodes(own),
                                                       problem_.start_time, window_of(own.box()));
  record(own, fields_.water(own).depth, start_of(problem_), {.bed = ground.bed});
  measure(own, start_of(problem_));
  settle(step, kLongAgo);
}

void Recorder::record(const Slice& slice, const Plane<const float>& depth, const Tick& tick,
                      const Model::Outcome& outcome) {
  const Peaks peaks = fields_.peaks(slice);
  const Window cells = window_of(slice.owned()) & depth.window;
  record_times(problem_, tick, depth, peaks, cells);
  kernel::record_peaks(depth, peaks, cells, problem_.arrival_depth, static_cast<float>(tick.end()));
  if (problem_.records.peak_height)
    record_heights(problem_, tick, fields_.ground(slice).bed, outcome.bed, depth, peaks, cells);
  const Ledger levels = high_water_.at_gauges(tick, outcome.bed, depth, cells);
  if (outcome.moved == Volumes{} && levels.empty()) return;
  noted_.note(slice.step(), [&](Ledger& noted) {
    noted.add_moved(tick.report, outcome.moved);
    noted.add(levels);
  });
}

void Recorder::measure(const Slice& slice, const Tick& tick) {
  Ledger readings;
  readings.add_readings(tick.report, problem_, meters_, fields_.ground(slice), fields_.water(slice),
                        fields_.nodes(slice), window_of(slice.owned()));
  noted_.note(slice.step(), [&](Ledger& noted) { noted.add(readings); });
}

void Recorder::settle(const polder::Step& step, Index steps, Index end) {
  Ledger due;
  noted_.take_before(end, [&](const Ledger& noted) { due.add(noted); });
  const std::vector<Ledger::Entry> noted = due.entries(steps);
  if (noted.empty()) return;
  std::vector<Ledger::Entry> entries = step.get(settled_);
  entries.insert(entries.end(), noted.begin(), noted.end());
  step.set(settled_, summed(std::move(entries)));
}

void Recorder::adopt(const polder::Step& step, const Ledger& ledger) {
  noted_.note(0, [&](Ledger& noted) { noted.add(ledger); });
  settle(step, kLongAgo);
}

void Recorder::go_back(const polder::Step& step, const Clock& clock) const {
  std::vector<Ledger::Entry> entries = step.get(settled_);
  std::erase_if(entries, [&](const Ledger::Entry& entry) {
    return entry.period >= clock.steps() ||
           (entry.is_reading() && entry.report >= clock.next_report());
  });
  step.set(settled_, entries);
}

void Recorder::collect(const polder::Step* review) const {
  const auto give = [&](const polder::Step& step) {
    std::vector<Ledger::Entry> entries = step.get(settled_);
    for (Ledger::Entry& entry : entries) entry.period = kLongAgo;
    step.set(settled_, {});
    return summed(std::move(entries));
  };
  const auto take = [&](const polder::Step& step, std::vector<Ledger::Entry> all) {
    std::ranges::copy(step.get(collected_), std::back_inserter(all));
    step.set(collected_, summed(std::move(all)));
  };
  review ? mail_.gather(*review, give, take, summed) : mail_.gather(give, take, summed);
}

Tables Recorder::tables(const polder::Step& step, const Clock& clock,
                        const std::vector<FeedRow>& forcing) const {
  const std::vector<Ledger::Entry> entries = step.get(collected_);
  Tables all{clock.time(), make_reports(problem_, entries, clock.next_report()), forcing};
  all.warnings = warnings_in(problem_, entries, all.reports);
  return all;
}

void Recorder::write(const GetResults& results, const Clock& clock,
                     const std::vector<FeedRow>& forcing, const Occasion& occasion) const {
  const auto cells = [&](const polder::Step& step) {
    const Slice own = fields_.stencil().own(step);
    return final_cells(fields_.ground(own), fields_.water(own), fields_.peaks(own),
                       fields_.hazard_peaks(own),
                       meters_.breaches().bed_at(clock.time(), fields_.ground(own),
                                                 fields_.nodes(own), window_of(own.box())));
  };
  const auto& network = fields_.network();
  if (network) network->collect();
  writer_.write(
      results, problem_.grid(), fields_.gather_boxes(job_), cells,
      [&](const polder::Step& step) {
        Tables all = tables(step, clock, forcing);
        if (network) all.nodes = network->collected(step);
        return all;
      },
      occasion);
}

}  // namespace flood
