#include "cluster/migration/format_2/old_forecast.hpp"

#include "cluster/migration/format_1/old_forecast.hpp"
#include "cluster/scenario_digest.hpp"

namespace flood::migration::format_2 {
namespace {

// A superstep of the main loop opened these loops in turn: the advance, two for a frame if one was
// due, and if a period ended, the survey and then those that acted on its review.
constexpr Index kLoopsOfFrame = 2;
constexpr std::string_view kMainLoopOf_0_2 = "forecast.cpp:81";

template <class T>
T inherit(polder::Job& job, std::string_view name) {
  return job.get(job.inherit(job.state<T>(name)));
}

// They had no names: the depth and the two flows, and then the records in today's order.
void inherit_cells(const Fields& fields) {
  polder::Stencil<2> stencil = fields.stencil();
  int place = 0;
  for (const auto field : fields.water_fields().first(3))
    stencil.inherit(field, std::to_string(place++));
  for (const auto record : fields.records()) stencil.inherit(record, std::to_string(place++));
}

bool is_in_main_loop(const polder::Job::Predecessor& old) {
  return !old.loops.empty() && old.loops.front().count < 0;
}

// Until then, the time of a save that had itself come from 0.1.0 is in no state.
[[noreturn]] void refuse_half_upgraded() {
  throw InputError(
      "this job was stopped just after its upgrade from release 0.1.0. Resume it with the release "
      "that stopped it until it has made some progress, stop it, and then upgrade again");
}

}  // namespace

OldForecast::OldForecast(polder::Job& job, polder::Job::Predecessor old, const Problem& problem,
                         bool keeps_results)
    : job_(job), old_(std::move(old)), problem_(problem) {
  // A job that began with 0.3.0 added 1.
  const auto inputs = inherit<std::uint64_t>(job, "inputs");
  const bool began_with_0_3 = require_digest(problem, keeps_results, inputs, true) == 1;

  const bool came_from_format_1 = old_.declared("water");
  release_.is_0_2 = is_in_main_loop(old_) && old_.loops.front().site == kMainLoopOf_0_2;
  release_.pauses_before_last = began_with_0_3 && !came_from_format_1;
  if (came_from_format_1) {
    frame_chunk_ = format_1::frame_chunk_of(format_1::inherit_strips(job, problem));
    inherit<float>(job, "deepest");  // the first of two
  }
  clock_ = inherit<OldClock>(job, "clock");
  deepest_ = inherit<float>(job, "deepest");
  fastest_ = inherit<float>(job, "fastest");
  has_advanced_ = job.get(job.inherit(job.state<bool>("stencil has advanced")));
  const bool has_clock = is_in_main_loop(old_) ? old_.loops.front().finished > 0 : has_advanced_;
  const bool is_counted = problem.feeds.empty() && has_advanced_;
  if (came_from_format_1 && !has_clock && !is_counted) refuse_half_upgraded();
}

OldForecast::Handed OldForecast::give(const Heirs& heirs) {
  inherit_cells(heirs.fields);
  if (heirs.recorder) heirs.recorder->inherit();
  if (heirs.meetings) taken_ = heirs.meetings->inherit();
  const bool has_drafts = heirs.frames && !problem_.time_step;
  if (has_drafts) heirs.frames->inherit_drafts();

  const auto [handed, is_kept_copy] = find_standing(heirs.fields);
  for (const polder::Step& outer : job_.once()) {
    if (has_drafts) heirs.frames->settle(outer, !is_kept_copy);
  }
  for (const polder::Step& step : job_.once()) {
    if (heirs.recorder) heirs.recorder->go_back(step, Clock(problem_, {}, handed.moment));
    if (is_kept_copy) heirs.fields.stencil().revert(step);
  }
  return handed;
}

OldForecast::Standing OldForecast::find_standing(const Fields& fields) const {
  if (problem_.feeds.empty()) return {{of_made_up_forecast(fields)}};
  if (clock_.is_finished()) return {{clock_.now()}};
  if (!is_in_main_loop(old_)) return {{{problem_.start_time}}};

  Standing standing = in_main_loop(fields);
  // The last report is due again if the run had just been lengthened.
  Updates updates(problem_);
  updates.catch_up(taken_);
  Clock clock(updates.problem(), {}, standing.handed.moment);
  clock.follow(updates.problem());
  standing.handed.moment.next_report = clock.next_report();
  return standing;
}

OldForecast::Standing OldForecast::in_main_loop(const Fields& fields) const {
  const Index opened = old_.loops.front().inner_loops;
  const bool is_first = old_.loops.front().finished == 0;
  const double began = is_first ? problem_.start_time : clock_.now().time;
  std::vector<FeedRow> rows = taken_;
  std::erase_if(rows, [&](const FeedRow& row) { return row.taken_at > began; });
  Updates updates(problem_);
  updates.catch_up(rows);
  const Problem& problem = updates.problem();  // as the stretch had it
  OldClock clock = is_first ? OldClock(problem, deepest_at_start(fields)) : clock_;

  const bool is_given = problem.time_step.has_value();
  const Standing given_up{{clock.start_of_period()}, true};
  if (opened <= 1) {
    if (!is_given) return given_up;
    const Index taken = fields.stencil().advance_of(old_).value_or(polder::Advanced{}).taken;
    bool has_frame = false;
    for (Index step = 0; step < taken; ++step) {
      has_frame = ends_frame(problem, clock.next(problem, release_));
    }
    return {{clock.now(), has_frame}};
  }
  const Index loops_of_stretch = 1 + (clock.take_stretch(problem, release_) ? kLoopsOfFrame : 0);
  if (is_given) {
    const polder::Job::Predecessor::Loop& last = old_.loops.back();
    return {{clock.now(), opened < loops_of_stretch ||
                              (opened == loops_of_stretch && last.finished < last.count)}};
  }
  const bool is_reviewed = opened > loops_of_stretch + 1;
  return is_reviewed && clock.stands(problem, release_, deepest_, fastest_)
             ? Standing{{clock.now()}}
             : given_up;
}

// It was one advance, up to the last step.
Clock::Moment OldForecast::of_made_up_forecast(const Fields& fields) const {
  const std::optional<polder::Advanced> advanced = fields.stencil().advance_of(old_);
  const Index steps = fixed_step_count(problem_);
  const Index taken = advanced        ? steps - advanced->steps + advanced->taken
                      : has_advanced_ ? steps
                                      : 0;
  Clock clock(problem_);
  while (clock.steps() < taken) clock.next(problem_);
  return {clock.time(), clock.steps(), clock.next_report()};
}

// The first survey may have replaced it in the save.
float OldForecast::deepest_at_start(const Fields& fields) const {
  const auto deepest = job_.state<float>("deepest at the start");
  for (const polder::Step& step : job_.once()) {
    const Window box = window_of(fields.stencil().own(step).box());
    const WaterBuffer initial(box);
    if (!box.empty()) Ground(problem_, box).fill_initial(problem_, initial.water());
    float found = 0;
    for_each_cell(box, [&](Index row, Index column) {
      found = std::max(found, *initial.water().depth.at(row, column));
    });
    step.max(deepest, found);
  }
  return job_.get(deepest);
}

}  // namespace flood::migration::format_2
