#include "cluster/forecast.hpp"

#include <numeric>

#include "cluster/format_1/old_forecast.hpp"
#include "cluster/stretch.hpp"
#include "core/digest.hpp"
#include "core/mix.hpp"

namespace flood {
namespace {

constexpr int kPrinter = 0;

void check_inputs(polder::Job& job, const Problem& problem, bool keeps_results) {
  // Saved state comes back as it was.
  const std::uint64_t inputs = mix(mix(problem.fingerprint) + keeps_results);
  if (job.get(job.state("inputs", inputs)) == inputs) return;
  throw InputError(
      "the scenario, a file that it names, or an option has changed since this job began, or "
      "differs between machines: restore it, or start again with a new --dir");
}

class Forecast {
 public:
  Forecast(polder::Job& job, const Problem& problem, std::optional<Index> exchange_every,
           bool keeps_results, const FrameStore& frame_store,
           std::optional<polder::Point<2>> frame_chunk)
      : job_(job),
        problem_(problem),
        fields_(job, problem, exchange_every, keeps_results),
        recorder_(keeps_results ? std::make_unique<Recorder>(job, problem, fields_) : nullptr),
        clock_(job.state<Clock>("clock")),
        found_here_(job.state<Survey>("survey here")),
        deepest_(job.state<float>("deepest")),
        fastest_(job.state<float>("fastest")),
        stretch_(problem, fields_, recorder_.get(), found_here_) {
    if (problem.frame_every > 0) frames_.emplace(job, problem, fields_, frame_store, frame_chunk);
  }

  void start() {
    for (const polder::Step& step : job_.once()) {
      const Slice own = fields_.stencil().own(step);
      const Water water = fields_.next_water(own);
      read_initial_depth(problem_, fields_.ground(own).bed, water.depth);
      if (recorder_) {
        recorder_->record(own, water.depth, kStart, {});
        recorder_->measure(own, kStart);
        recorder_->settle(step, -1);
      }
      if (problem_.time_step) continue;
      share(step, survey(water, window_of(own.box()), problem_.dry_depth));
      fields_.stencil().keep(step);
    }
    if (frames_) frames_->write(0, true);
  }

  void start_from(const format_1::OldForecast& old) {
    from_ = old.moment();
    const bool owes_frame = frames_ && (frames_->inherit() == 0 || old.owes_frame());
    old.hand_over(job_, fields_, recorder_.get());
    if (owes_frame) frames_->write(from_.time, true);
    if (problem_.time_step) return;
    for (const polder::Step& step : job_.once()) {
      // Speeds need the cells around a worker's own. The first review will see them.
      const Plane<const float> depth = fields_.water(fields_.stencil().own(step)).depth;
      Survey found;
      for_each_cell(depth.window, [&](Index row, Index column) {
        found.deepest = std::max(found.deepest, *depth.at(row, column));
      });
      share(step, found);
      fields_.stencil().keep(step);
    }
  }

  // Returns the number of steps.
  Index run() {
    const Clock first(problem_, {job_.get(deepest_), job_.get(fastest_)}, from_);
    if (problem_.time_step && !frames_) {
      // One counted loop, so that the runtime can tell the time left.
      const Index steps = fixed_step_count(problem_);
      stretch_.take(first, steps - first.steps(), false);
      return steps;
    }
    for (const polder::Step& outer : job_.supersteps()) {
      Clock clock = outer.number() == 0 ? first : outer.get(clock_);
      take_stretch(clock);
      if (clock.awaits_review()) review(outer, clock);
      outer.set(clock_, clock);
      if (clock.finished(problem_)) break;
    }
    return job_.get(clock_).steps();
  }

  void finish(Index steps, const OpenResults& open_results) {
    const auto digests = job_.list<std::uint64_t>("digests");
    for (const polder::Step& step : job_.once()) {
      const Slice own = fields_.stencil().own(step);
      step.all_gather(digests, digest(fields_.water(own), window_of(own.box())));
    }
    if (recorder_) recorder_->deliver(job_, *open_results());
    for (const polder::Step& step : job_.once()) {
      if (step.rank() != kPrinter) continue;
      const std::vector<std::uint64_t> parts = step.get(digests);
      step.print(size_line(problem_, steps));
      step.print(digest_line(std::reduce(parts.begin(), parts.end())));
    }
  }

 private:
  // Up to the next frame or review, for which all machines must have reached the same step.
  void take_stretch(Clock& clock) {
    const Clock before = clock;
    bool has_frame = false;
    while (!has_frame && !clock.awaits_review() && !clock.finished(problem_)) {
      has_frame = ends_frame(problem_, clock.next(problem_));
    }
    stretch_.take(before, clock.steps() - before.steps(), clock.awaits_review());
    if (has_frame) frames_->write(clock.time(), false);
  }

  void share(const polder::Step& step, const Survey& found) const {
    step.max(deepest_, found.deepest);
    step.max(fastest_, found.fastest);
  }

  void review(const polder::Step& outer, Clock& clock) {
    for (const polder::Step& step : job_.once()) {
      share(step, step.get(found_here_));
      step.set(found_here_, {});
    }
    const bool stands = clock.review(problem_, {outer.get(deepest_), outer.get(fastest_)});
    if (frames_) frames_->settle(outer, stands);
    if (clock.finished(problem_)) return;
    for (const polder::Step& step : outer.pod().once()) {
      stands ? fields_.stencil().keep(step) : fields_.stencil().revert(step);
      if (!stands && recorder_) recorder_->go_back(step, clock);
    }
  }

  polder::Job& job_;
  const Problem& problem_;
  Fields fields_;
  std::unique_ptr<Recorder> recorder_;
  polder::State<Clock> clock_;        // at the start of the stretch
  polder::State<Survey> found_here_;  // in the period so far
  polder::State<float> deepest_;
  polder::State<float> fastest_;
  Clock::Moment from_;
  Stretch stretch_;
  std::optional<Frames> frames_;
};

}  // namespace

void run_forecast(polder::Job& job, const Problem& problem, std::optional<Index> exchange_every,
                  const OpenResults& open_results, const FrameStore& frame_store) {
  const bool keeps_results = static_cast<bool>(open_results);
  const auto old = format_1::OldForecast::take_over(job, problem, exchange_every, keeps_results);
  check_inputs(job, problem, keeps_results);
  Forecast forecast(job, problem, exchange_every, keeps_results, frame_store,
                    old ? std::optional(old->frame_chunk()) : std::nullopt);
  old ? forecast.start_from(*old) : forecast.start();
  forecast.finish(forecast.run(), open_results);
}

}  // namespace flood
