#include "cluster/frames.hpp"

#include "cluster/migration/old_dates.hpp"
#include "core/parallel.hpp"

namespace flood {
namespace {

// Chunks that two machines share are written twice, but each file costs a sync.
constexpr Index kChunkSide = 512;

void fill(const Plane<const float>& bed, const Plane<const float>& depth, const polder::Box<2>& box,
          std::span<float> values) {
  const Plane<float> frame{values.data(), window_of(box)};
  const auto [top, left, bottom, right] = frame.window;
  for (Index row = top; row < bottom; ++row) {
    std::transform(bed.at(row, left), bed.at(row, right), depth.at(row, left), frame.at(row, left),
                   [](float height, float water) { return height >= kWall ? kNoData : water; });
  }
}

}  // namespace

Frames::Frames(polder::Job& job, const Problem& problem, const Fields& fields,
               const FrameStore& store, std::optional<polder::Point<2>> chunk)
    : job_(job),
      fields_(fields),
      store_(migration::with_earlier_dates(store)),
      mosaic_(job, {problem.rows, problem.columns}, store_.folder / kFrameLayer,
              chunk.value_or(polder::Point<2>{std::min(problem.rows, kChunkSide),
                                              std::min(problem.columns, kChunkSide)})) {
  mosaic_.use_threads(in_parallel);
  if (!problem.time_step) drafts_.emplace(job, mosaic_);
}

void Frames::write(double time, bool stands) {
  std::vector<polder::Box<2>> tiles;
  for (const Window& window : fields_.gather_boxes(job_)) tiles.push_back(box_of(window));
  mosaic_.set_tiles(job_, tiles);
  const auto cells = [&](const polder::Step& step) {
    const Slice own = fields_.stencil().own(step);
    return std::bind_front(fill, fields_.ground(own).bed, fields_.water(own).depth);
  };
  if (drafts_ && !stands) return drafts_->add(cells, time);
  mosaic_.write(cells, [&](Index frame, const std::string& zarray) {
    return store_.describe(frame, time, zarray);
  });
}

void Frames::settle(const polder::Step& outer, bool stands) const {
  if (!drafts_->empty(outer)) stands ? drafts_->publish(store_.describe) : drafts_->discard();
}

}  // namespace flood
