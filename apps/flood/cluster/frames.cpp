#include "cluster/frames.hpp"

namespace flood {
namespace {

// Chunks that two machines share are written twice, but each file costs a sync.
constexpr Index kChunkSide = 512;

}  // namespace

Frames::Frames(polder::Job& job, const Problem& problem, const Fields& fields, FrameStore store,
               std::optional<polder::Point<2>> chunk)
    : job_(job),
      fields_(fields),
      store_(std::move(store)),
      mosaic_(job, {problem.rows, problem.columns}, store_.folder / kFrameLayer,
              chunk.value_or(polder::Point<2>{std::min(problem.rows, kChunkSide),
                                              std::min(problem.columns, kChunkSide)})) {
  if (!problem.time_step) drafts_.emplace(job, mosaic_);
}

void Frames::write(double time, bool stands) {
  std::vector<polder::Box<2>> tiles;
  for (const Window& window : fields_.gather_boxes(job_)) tiles.push_back(box_of(window));
  mosaic_.set_tiles(job_, tiles);
  const auto cells = [&](const polder::Step& step, std::span<float> values) {
    const Slice own = fields_.stencil().own(step);
    const GroundView ground = fields_.ground(own);
    const Plane<const float> depth = fields_.water(own).depth;
    auto value = values.begin();
    for_each_cell(depth.window, [&](Index row, Index column) {
      *value++ = ground.is_wall(row, column) ? kNoData : *depth.at(row, column);
    });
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
