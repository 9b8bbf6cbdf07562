#include "cluster/forecast.hpp"

#include <fmt/format.h>

#include "cluster/deadline.hpp"
#include "cluster/evidence_pool.hpp"
#include "cluster/itinerary.hpp"
#include "cluster/loading_notice.hpp"
#include "cluster/meetings.hpp"
#include "cluster/migration/early_loops.hpp"
#include "cluster/migration/predecessor.hpp"
#include "cluster/migration/release_0_4.hpp"
#include "cluster/outline.hpp"
#include "cluster/scenario_digest.hpp"
#include "cluster/stretch.hpp"
#include "cluster/swap.hpp"
#include "core/digest.hpp"
#include "core/first_evidence.hpp"

namespace flood {
namespace {

// Each stretch is planned step by step, and most of a long plan may be wasted.
constexpr std::size_t kMostReviewsInStretch = 32;

class Forecast {
 public:
  // If `given` is hollow, `whole_problem` is set.
  Forecast(polder::Job& job, const Commission& commission, const Problem& given,
           std::function<Problem()> whole_problem, const migration::Predecessor* old,
           bool has_early_loops)
      : job_(job),
        has_early_loops_(has_early_loops),
        whole_problem_(std::move(whole_problem)),
        asked_duration_(given.duration),
        loading_(job.rank() == kEditor && !given.feeds.empty() ? std::make_unique<LoadingNotice>()
                                                               : nullptr),
        updates_(loading_ ? loading_->watched(given) : given),
        problem_(updates_.problem()),
        fields_(job, problem_, commission.exchange_every, commission.open_results != nullptr,
                [this] { complete_problem(); }),
        recorder_(commission.open_results ? std::make_unique<Recorder>(job, problem_, fields_)
                                          : nullptr),
        clock_(job.state<Clock>("time")),
        found_here_(job.state<Evidence>("survey here")),
        pool_(job),
        from_{given.start_time} {
    if (problem_.frame_every > 0)
      frames_.emplace(job, problem_, fields_, commission.frame_store,
                      old ? old->frame_chunk() : std::nullopt, old != nullptr);
    if (problem_.feeds.empty()) return;
    meetings_.emplace(job, updates_, recorder_.get(), commission.bulletins);
    deadline_.emplace(job, problem_, fields_).show(from_.time, from_.time);
    if (loading_)
      loading_->set_own_cells(problem_.grid().size() * fields_.stencil().threads() /
                              deadline_->cores());
  }

  void start() {
    for (const polder::Step& step : job_.once()) {
      const Slice own = fields_.stencil().own(step);
      check_rain_grids(problem_, window_of(own.box()));
      const Plane<const float> bed = fields_.ground(own).bed;
      if (problem_.check_gaps) problem_.check_gaps(problem_, bed.window, bed);
      read_initial_water(problem_, bed, fields_.next_water(own));
      if (fields_.network()) fields_.network()->restore(own, problem_.earlier.nodes());
      if (recorder_) recorder_->start(step, own);
      if (!problem_.time_step)
        begin_first_period(step, first_evidence(problem_, fields_.water(own).depth));
      if (frames_) frames_->offer_folder(step);
    }
    fields_.check_requirements(job_, problem_);
    if (meetings_) meetings_->begin();
    if (deadline_) deadline_->begin();
    if (frames_) frames_->begin(problem_);
  }

  void start_from(migration::Predecessor& old) {
    from_ = old.hand_over(job_, problem_,
                          {fields_, recorder_.get(), frames_ ? &*frames_ : nullptr,
                           meetings_ ? &*meetings_ : nullptr});
    if (problem_.time_step) return;
    for (const polder::Step& step : job_.once()) {
      const Plane<const float> depth = fields_.water(fields_.stencil().own(step)).depth;
      begin_first_period(step, {survey_at_rest(depth, depth.window)});
    }
  }

  // Returns the clock at the end.
  Clock run() {
    // Saves hold these reads, in this order.
    const Levels levels = pool_.levels(job_);
    const Evidence first =
        has_early_loops_ ? Evidence{{pool_.speed(job_)}} : pool_.all(job_, problem_);
    Clock clock = Clock::from(problem_, first, from_, levels);
    if (problem_.time_step && !frames_ && !meetings_) {
      // Nothing needs all machines to reach the same step.
      const Index steps = fixed_step_count(problem_);
      stretch().take(clock, steps - clock.steps());
      return {problem_, {}, {problem_.duration, steps, report_count(problem_)}};
    }
    for (const polder::Step& outer : job_.supersteps()) {
      if (meetings_ && meetings_->catch_up(outer)) stretch_.reset();
      if (outer.number() > 0) clock = outer.get(clock_);
      show_progress(clock);
      if (!clock.finished(problem_)) {
        take_stretch(outer, clock);
        if (clock.ends_period(problem_)) end_period(outer, clock);
      }
      outer.set(clock_, clock);
      if (clock.finished(problem_)) break;
    }
    if (meetings_) meetings_->catch_up(job_);
    return job_.get(clock_);
  }

  void finish(const Clock& clock, const OpenResults& open_results) {
    show_progress(clock);
    const auto sum = job_.state<std::uint64_t>("digest");
    for (const polder::Step& step : job_.once()) {
      const Slice own = fields_.stencil().own(step);
      step.sum(sum, digest(fields_.water(own), window_of(own.box())));
    }
    if (recorder_) {
      recorder_->collect();
      std::unique_ptr<Results> opened;
      const auto results = [&]() -> const Results& {
        return opened ? *opened : *(opened = open_results());
      };
      recorder_->write(results, clock, updates_.taken(),
                       {Stage::kFinal, frames_ ? frames_->held() : nullptr});
    }
    for (const polder::Step& step : job_.once()) {
      if (step.rank() != kEditor) continue;
      if (asked_duration_ > problem_.duration) {
        tell({fmt::format(
            "the run has ended at {:.12g} s. To go on to {:.12g} s, give its state.zarr to a new "
            "run as initial_state",
            problem_.duration, asked_duration_)});
      }
      step.print(size_line(problem_, clock.steps()));
      step.print(digest_line(step.get(sum)));
    }
  }

 private:
  // After a resume on fewer machines, a worker may hold cells until it has handed them over.
  void complete_problem() {
    if (!whole_problem_) return;
    const std::vector<FeedRow> taken = updates_.taken();
    updates_ = Updates(std::exchange(whole_problem_, nullptr)());
    updates_.catch_up(taken);
    if (stretch_) stretch_->renew_model();
    if (recorder_) recorder_->renew_gauges();
  }

  // A made-up forecast is one counted loop, from which the runtime can tell the time left.
  void show_progress(const Clock& clock) {
    standing_time_ = clock.standing_time();
    show_reached(clock.time());
  }

  void show_reached(double time) {
    loading_.reset();
    if (deadline_) deadline_->show(problem_.time_step ? time : standing_time_, time);
  }

  // The first review will see the currents.
  void begin_first_period(const polder::Step& step, const Evidence& here) const {
    pool_.add(step, here, levels_here(step));
    fields_.stencil().keep(step);
  }

  Levels levels_here(const polder::Step& step) const {
    if (problem_.time_step) return {};
    const Slice own = fields_.stencil().own(step);
    return {fields_.ground(own).bed, fields_.water(own).depth, window_of(own.box())};
  }

  // Of the problem as it is now.
  Stretch& stretch() {
    return stretch_ ? *stretch_
                    : stretch_.emplace(problem_, fields_, recorder_.get(), found_here_,
                                       [this](double time) { show_reached(time); });
  }

  // Up to a review for which all machines must stop.
  void take_stretch(const polder::Step& outer, Clock& clock) {
    const Clock before = clock;
    const Itinerary way =
        plan_stretch(problem_, clock, has_early_loops_ ? 0 : kMostReviewsInStretch);
    const auto survey_at = [&](const polder::Step& step, Index end) {
      const Clock then = clock_after(step, before, end);
      if (way.frames.contains(end)) frames_->survey_in_passing(step, then.time());
      if (then.ends_period(problem_)) survey(step, then);
    };
    const auto review_at = [&](const polder::Step& step, Index end) {
      const Clock then = clock_after(step, before, end);
      if (way.frames.contains(end)) frames_->write_in_passing(step, then.time());
      return !then.ends_period(problem_) || review_in_passing(step, then);
    };
    const Index taken = stretch().take(before, way.steps, {way.reviews, survey_at, review_at});
    if (!way.reviews.empty()) clock = clock_after(outer, before, taken);
    if (taken == way.steps && way.frames.contains(taken)) frames_->write(clock.time(), false);
  }

  // So many steps into the stretch, with what its reviews have told it.
  Clock clock_after(const polder::Step& step, const Clock& before, Index steps) const {
    Clock clock = std::ranges::max({before, step.get(clock_)}, {}, &Clock::steps);
    while (clock.steps() < before.steps() + steps) clock.next(problem_);
    return clock;
  }

  // It commits to nothing.
  void survey(const polder::Step& step, const Clock& clock) {
    pool_.add(step, step.get(found_here_), levels_here(step));
    if (meetings_) meetings_->look(step, clock.time());
    if (deadline_) deadline_->look(step);
  }

  // Ends a period while machines run on into the next. If that would not be as they expect, it
  // returns false, and leaves all to end_period().
  bool review_in_passing(const polder::Step& step, const Clock& unreviewed) {
    Clock clock = unreviewed;
    const bool is_guessed = clock.awaits_review();
    if (is_guessed) {
      const auto [found, depths] = pool_.all(step, problem_);
      if (!clock.review(problem_, found, depths, pool_.levels(step)) ||
          !clock.goes_on_as(unreviewed))
        return false;
    }
    if (meetings_ && !meetings_->hold_in_passing(step, clock)) return false;
    step.set(found_here_, {});
    if (frames_) frames_->keep_in_passing(step);
    step.set(clock_, clock);
    show_progress(clock);
    if (is_guessed) fields_.stencil().keep(step);
    return true;
  }

  void end_period(const polder::Step& outer, Clock& clock) {
    const bool is_guessed = clock.awaits_review();
    for (const polder::Step& step : job_.once()) {
      survey(step, clock);
      step.set(found_here_, {});
    }
    const auto [found, depths] = pool_.all(outer, problem_);
    const bool stands = !is_guessed || clock.review(problem_, found, depths, pool_.levels(outer));
    if (frames_ && is_guessed) frames_->settle(outer, stands);
    const bool has_news = stands && meetings_ && meetings_->take_news(outer);
    if (has_news) {
      clock.follow(problem_);
      stretch_.reset();
    }
    show_progress(clock);
    if (clock.finished(problem_)) return;
    for (const polder::Step& step : outer.pod().once()) {
      if (is_guessed) stands ? fields_.stencil().keep(step) : fields_.stencil().revert(step);
      // A longer duration may have moved the last report.
      if (recorder_ && (has_news || !stands)) recorder_->go_back(step, clock);
    }
    if (stands && meetings_) meetings_->show_results(clock);
  }

  polder::Job& job_;
  bool has_early_loops_;                    // see migration/early_loops.hpp
  std::function<Problem()> whole_problem_;  // while this worker has only a hollow one
  double asked_duration_;                   // by the scenario as it is now
  std::unique_ptr<LoadingNotice> loading_;
  Updates updates_;
  const Problem& problem_;
  Fields fields_;
  std::unique_ptr<Recorder> recorder_;
  polder::State<Clock> clock_;          // at the stretch's start, or its last review
  polder::State<Evidence> found_here_;  // in the period so far
  EvidencePool pool_;
  Clock::Moment from_;
  double standing_time_ = 0;  // as last shown
  std::optional<Stretch> stretch_;
  std::optional<Frames> frames_;
  std::optional<Meetings> meetings_;
  std::optional<Deadline> deadline_;
};

// A saved job passes over the refusal, since it may have to read its scenario as 0.4.0 did.
Outline share_outline(polder::Job& job, const Commission& commission, bool leads_seat) {
  Outline outline;
  std::optional<std::string> refusal;
  try {
    if (leads_seat) outline = Outline::of(commission.problem());
  } catch (const InputError& error) {
    refusal = error.what();
  }
  const auto shared = job.state<Outline>("outline");
  for (const polder::Step& step : job.once()) {
    if (refusal) step.refuse(*refusal);
    step.broadcast(shared, outline, kEditor);
  }
  return job.get(shared);
}

// That takes a boundary, at which a save would not yet have a hot start's water. A job that has a
// save goes on as it began.
bool is_outline_shared(const polder::Job& job, const Commission& commission) {
  if (!commission.is_read_from_files) return false;
  const std::optional<bool> has_shared = job.untyped().save_declares("outline");
  return has_shared ? *has_shared : !commission.may_be_hot_start();
}

}  // namespace

void run_forecast(polder::Job& job, const Commission& commission) {
  if (commission.is_read_from_files) job.untyped().look_for_finish();  // its Meetings will heed it
  const bool keeps_results = static_cast<bool>(commission.open_results);
  const auto old = migration::Predecessor::take_over(job, commission.problem,
                                                     commission.exchange_every, keeps_results);
  const bool has_early_loops = migration::has_early_loops(job);
  const bool leads_seat = std::ranges::count(job.untyped().seat_starts(), job.rank()) > 0;
  const bool is_shared = !old && is_outline_shared(job, commission);
  const Outline outline =
      is_shared ? share_outline(job, commission, leads_seat) : Outline::of(commission.problem());
  // Saved state comes back as it was.
  const auto saved_digest =
      job.state("scenario", digest_of_scenario(outline.hollow_problem(), keeps_results) +
                                migration::kMarkOfLaterJobs);
  const std::uint64_t digest = job.get(saved_digest);
  const bool began_with_0_4 =
      is_shared && digest == digest_of_scenario(outline.hollow_problem(), keeps_results);
  if (began_with_0_4) commission.read_as_0_4();
  const auto whole_problem = [&] {
    const Problem& problem = commission.problem();
    if (began_with_0_4 && !require_digest_of_0_4(problem, keeps_results, outline) &&
        job.rank() == kEditor)
      commission.require_earlier_names();
    const std::uint64_t mark =
        began_with_0_4 ? 0 : require_digest(problem, keeps_results, digest, old != nullptr);
    const bool is_of_0_4 = mark < migration::kMarkOfBreachesByCentres;
    if (old || is_of_0_4) require_sound_ratings(problem, began_with_0_4);
    Problem given = old ? migration::Predecessor::inherited(problem) : problem;
    if (mark < migration::kMarkOfLaterJobs) migration::keep_cells_of_breaches(given);
    // The first save of 0.4.0 may have its outline alone.
    if (is_of_0_4 || !outline.needs_all) migration::declare_as_0_4(given);
    if (commission.approve) commission.approve(given, old != nullptr);
    return given;
  };
  const bool is_hollow = is_shared && !leads_seat && !outline.needs_all;
  Forecast forecast(job, commission, is_hollow ? outline.hollow_problem() : whole_problem(),
                    is_hollow ? whole_problem : std::function<Problem()>(), old.get(),
                    has_early_loops);
  old ? forecast.start_from(*old) : forecast.start();
  forecast.finish(forecast.run(), commission.open_results);
}

}  // namespace flood
