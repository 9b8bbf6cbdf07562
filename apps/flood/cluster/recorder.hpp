#pragma once

#include <limits>
#include <map>

#include "cluster/fields.hpp"
#include "cluster/result_writer.hpp"
#include "cluster/step_notes.hpp"
#include "core/clock.hpp"
#include "core/high_water.hpp"
#include "core/model.hpp"

namespace flood {

// Keeps what a forecast's results need beyond its water. All of it is in the stencil and in private
// state, so a rollback neither loses nor repeats a row. Which worker counts a cell depends on the
// machines' speeds, so every total is exact in any order.
class Recorder {
 public:
  Recorder(polder::Job& job, const Problem& problem, const Fields& fields);

  // For a problem that has been completed, before anything is recorded.
  void renew_gauges() { high_water_ = HighWater(problem_); }

  // Sets the peaks of this worker's cells, and measures the first report.
  void start(const polder::Step& step, const Slice& own);

  // From any thread, for a slice's owned cells after `tick`. The second is for a tick that ends a
  // report, and reads the slice's water.
  void record(const Slice& slice, const Plane<const float>& depth, const Tick& tick,
              const Model::Outcome& outcome);
  void measure(const Slice& slice, const Tick& tick);

  // Moves what those have noted for slices before the step `end` into private state. They can be
  // taken back only as far as the forecast's first `steps`.
  void settle(const polder::Step& step, Index steps, Index end = std::numeric_limits<Index>::max());

  // Forgets what those have noted for slices from the step `first` on.
  void undo(Index first) { noted_.drop_from(first); }

  // Takes on what was recorded before this run's first step.
  void adopt(const polder::Step& step, const Ledger& ledger);

  // The same, from the program whose save was taken over.
  void inherit() const {
    job_.inherit(settled_);
    job_.inherit(collected_);
  }

  // Forgets what the steps after the clock's gave, and the readings of reports that it has yet to
  // reach.
  void go_back(const polder::Step& step, const Clock& clock) const;

  // The rest stand where a loop of the job may, once all steps so far stand.

  // Brings the ledgers to the editor. It may also stand in a `review`.
  void collect(const polder::Step* review = nullptr) const;

  // These go by what it has collected. The first is for the editor alone.
  Tables tables(const polder::Step& step, const Clock& clock,
                const std::vector<FeedRow>& forcing) const;
  void write(const GetResults& results, const Clock& clock, const std::vector<FeedRow>& forcing,
             const Occasion& occasion = {}) const;

 private:
  polder::Job& job_;
  const Problem& problem_;
  const Fields& fields_;
  StructureMeters meters_;
  HighWater high_water_;
  polder::List<Ledger::Entry> settled_;
  polder::List<Ledger::Entry> collected_;
  EditorMail<Ledger::Entry> mail_;
  ResultWriter writer_;

  StepNotes<Ledger> noted_;  // by the slice's step
};

}  // namespace flood
