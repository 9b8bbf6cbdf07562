#include "cluster/frames.hpp"

#include "cluster/migration/old_dates.hpp"
#include "core/parallel.hpp"

namespace flood {
namespace {

// Chunks that two machines share are written twice, but each file costs a sync.
constexpr Index kChunkSide = 512;

void fill(const Plane<const float>& bed, const Plane<const float>& depth,
          const Plane<float>& frame) {
  const auto [top, left, bottom, right] = frame.window;
  for (Index row = top; row < bottom; ++row) {
    std::transform(bed.at(row, left), bed.at(row, right), depth.at(row, left), frame.at(row, left),
                   [](float height, float water) { return height >= kWall ? kNoData : water; });
  }
}

}  // namespace

Frames::Frames(polder::Job& job, const Problem& problem, const Fields& fields,
               const FrameStore& store, std::optional<polder::Point<2>> chunk, bool is_inherited)
    : job_(job),
      fields_(fields),
      store_(migration::with_earlier_dates(store)),
      chunk_(chunk.value_or(polder::Point<2>{std::min(problem.rows, kChunkSide),
                                             std::min(problem.columns, kChunkSide)})),
      mosaic_(job, {problem.rows, problem.columns}, store_.folder / kFrameLayer, chunk_) {
  mosaic_.use_threads(in_parallel);
  if (!problem.time_step) drafts_.emplace(job, mosaic_);
  // A job that an earlier release began has never asked whether its folder is shared.
  const auto was_saved = [&](const std::string& name) {
    return job.untyped().save_declares(name).value_or(false);
  };
  if (is_inherited ||
      (was_saved(std::string("writes of '") + kFrameLayer + "'") && !was_saved(kHeldFramesState)))
    return;
  held_.emplace(job, problem.grid(), Window{0, 0, chunk_[0], chunk_[1]}, store);
}

void Frames::offer_folder(const polder::Step& step) const {
  if (held_) held_->offer_folder(step);
}

void Frames::begin(const Problem& problem) {
  const double count = 2 + (problem.duration - problem.start_time) / problem.frame_every;
  if (held_ && !held_->are_needed(count)) held_.reset();
  write(problem.start_time, true);
}

HeldFrames::Fill Frames::cells_in(const polder::Step& step) const {
  const Slice own = fields_.stencil().own(step);
  return std::bind_front(fill, fields_.ground(own).bed, fields_.water(own).depth);
}

void Frames::add_held(const polder::Step& step, double time) const {
  held_->add(step, time, window_of(fields_.stencil().own(step).box()), cells_in(step));
}

void Frames::survey_in_passing(const polder::Step& review, double time) const {
  held_ ? add_held(review, time) : fields_.give_box(review);
}

void Frames::write_in_passing(const polder::Step& review, double time) {
  if (!held_) return add(fields_.given_boxes(review), time, false, &review);
  if (!drafts_) keep_in_passing(review);
}

void Frames::keep_in_passing(const polder::Step& review) const {
  if (held_) return held_->settle(review, true);
  if (drafts_ && !drafts_->empty(review)) drafts_->publish(store_.describe, &review);
}

void Frames::hold(double time, bool stands) const {
  for (const polder::Step& step : job_.once()) add_held(step, time);
  if (!stands && drafts_) return;
  for (const polder::Step& step : job_.pod().once()) held_->settle(step, true);
}

void Frames::write(double time, bool stands) {
  held_ ? hold(time, stands) : add(fields_.gather_boxes(job_), time, stands, nullptr);
}

void Frames::add(std::span<const Window> boxes, double time, bool stands,
                 const polder::Step* review) {
  std::vector<polder::Box<2>> tiles;
  for (const Window& window : boxes) tiles.push_back(box_of(window));
  mosaic_.set_tiles(job_, tiles);
  const auto cells = [&](const polder::Step& step) {
    return [fill = cells_in(step)](const polder::Box<2>& box, std::span<float> values) {
      fill({values.data(), window_of(box)});
    };
  };
  if (drafts_ && !stands) return drafts_->add(cells, time, review);
  mosaic_.write(
      cells,
      [&](Index frame, const std::string& zarray) { return store_.describe(frame, time, zarray); },
      review);
}

void Frames::settle(const polder::Step& outer, bool stands) const {
  if (held_) {
    for (const polder::Step& step : outer.pod().once()) held_->settle(step, stands);
  } else if (!drafts_->empty(outer)) {
    stands ? drafts_->publish(store_.describe) : drafts_->discard();
  }
}

}  // namespace flood
