#include "cluster/forecast.hpp"

#include <numeric>

#include "cluster/plans.hpp"
#include "cluster/strip.hpp"
#include "core/digest.hpp"

namespace flood {
namespace {

constexpr int kPrinter = 0;

// The steps up to the next exchange. A chosen time step changes only there, and only there have all
// pods reached the same step, as a frame needs.
std::vector<Tick> next_epoch(const Problem& problem, Index most_steps, Clock& clock) {
  std::vector<Tick> ticks;
  while (!clock.finished(problem) && !clock.awaits_review() && std::ssize(ticks) < most_steps) {
    ticks.push_back(clock.next(problem));
    if (ends_frame(problem, ticks.back())) break;
  }
  return ticks;
}

// For a problem whose time step is given.
Index epoch_count(const Problem& problem, Index most_steps) {
  if (problem.frame_every <= 0) return (fixed_step_count(problem) + most_steps - 1) / most_steps;
  Index count = 0;
  for (Clock clock(problem); !clock.finished(problem); ++count)
    next_epoch(problem, most_steps, clock);
  return count;
}

class Forecast {
 public:
  Forecast(polder::Job& job, const Problem& problem, const Rhythm& rhythm, bool keeps_results,
           const FrameStore& frame_store)
      : job_(job),
        problem_(problem),
        rhythm_(rhythm),
        pods_(settle_plans(job, problem, rhythm, keeps_results)),
        recorder_(keeps_results ? std::make_unique<Recorder>(job, problem, pods_) : nullptr),
        strip_(job, problem, pods_, rhythm, recorder_.get()),
        clock_(job.state<Clock>("clock")),
        deepest_(job.state<float>("deepest")),
        fastest_(job.state<float>("fastest")) {
    if (problem.frame_every > 0) frames_.emplace(job, problem, pods_, frame_store);
  }

  void start() {
    for (const polder::Step& step : job_.pod().once()) strip_.start(step);
    if (frames_) frames_->write(strip_, 0);
    if (!problem_.time_step) take_survey();
  }

  void run_epochs() {
    const Clock first(problem_, {job_.get(deepest_), job_.get(fastest_)});
    for (const polder::Step& epoch : epochs()) {
      Clock clock = epoch.number() == 0 ? first : epoch.get(clock_);
      if (clock.starts_period()) keep_start(epoch, clock);
      run_epoch(epoch, clock);
      if (clock.awaits_review()) review(epoch, clock);
      epoch.set(clock_, clock);
      if (clock.finished(problem_)) break;
    }
  }

  void finish(const OpenResults& open_results) {
    const auto digests = job_.list<std::uint64_t>("digests");
    for (const polder::Step& step : job_.once()) {
      step.all_gather(digests, strip_.digest(step));
      strip_.arrive_without_borders(step);
    }
    if (recorder_) recorder_->deliver(job_, strip_, open_results);
    for (const polder::Step& step : job_.once()) {
      if (step.rank() == kPrinter) {
        const std::vector<std::uint64_t> parts = step.get(digests);
        step.print(size_line(problem_, step.get(clock_).steps()));
        step.print(digest_line(std::reduce(parts.begin(), parts.end())));
      }
      strip_.arrive_without_borders(step);
    }
  }

 private:
  // Counted where the count is known, so that the runtime can tell the time left.
  polder::Loop epochs() const {
    if (!problem_.time_step) return job_.supersteps();
    return job_.supersteps(epoch_count(problem_, rhythm_.exchange_every));
  }

  void take_survey() {
    for (const polder::Step& step : job_.once()) {
      const Survey found = strip_.survey(step);
      step.max(deepest_, found.deepest);
      step.max(fastest_, found.fastest);
      strip_.arrive_without_borders(step);
    }
  }

  void keep_start(const polder::Step& epoch, const Clock& clock) {
    for (const polder::Step& step : epoch.pod().once()) {
      strip_.keep_start(step, clock.next_report());
    }
  }

  void review(const polder::Step& epoch, Clock& clock) {
    for (const polder::Step& step : job_.once()) step.arrive();  // the survey needs the borders
    take_survey();
    const bool stands = clock.review(problem_, {epoch.get(deepest_), epoch.get(fastest_)});
    if (frames_) frames_->settle(epoch, stands);
    if (stands) return;
    for (const polder::Step& step : epoch.pod().once()) {
      strip_.go_back(step, clock.next_report());
    }
  }

  // The borders leave at the start of the epoch, and are needed once the stages ahead are done.
  void run_epoch(const polder::Step& epoch, Clock& clock) {
    const std::vector<Tick> ticks = next_epoch(problem_, rhythm_.exchange_every, clock);
    const Territory& territory = pods_[epoch.pod().index()].territory;
    const std::vector<Stage> stages = territory.stages(std::ssize(ticks), rhythm_.slack);
    const auto take_stages = [&](Index first, Index end) {
      for (const polder::Step& step : epoch.pod().supersteps(end - first)) {
        strip_.advance(step, stages, ticks, first + step.number());
      }
    };
    const Index ahead = territory.steps_ahead(std::ssize(ticks), rhythm_.slack);
    // Each strip has worked out its first ring for itself.
    epoch.number() == 0 ? strip_.arrive_without_borders(epoch) : epoch.arrive();
    if (ahead > 0) take_stages(0, ahead);
    epoch.wait();
    take_stages(ahead, std::ssize(stages));
    if (ends_frame(problem_, ticks.back())) frames_->write(strip_, clock.time());
  }

  polder::Job& job_;
  const Problem& problem_;
  Rhythm rhythm_;
  std::vector<PodPlan> pods_;
  std::unique_ptr<Recorder> recorder_;
  Strip strip_;
  polder::State<Clock> clock_;  // at the start of the epoch
  polder::State<float> deepest_;
  polder::State<float> fastest_;
  std::optional<Frames> frames_;
};

}  // namespace

void run_forecast(polder::Job& job, const Problem& problem, const Rhythm& rhythm,
                  const OpenResults& open_results, const FrameStore& frame_store) {
  const bool keeps_results = static_cast<bool>(open_results);
  Forecast forecast(job, problem, rhythm, keeps_results, frame_store);
  forecast.start();
  forecast.run_epochs();
  forecast.finish(open_results);
}

}  // namespace flood
