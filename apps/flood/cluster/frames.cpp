#include "cluster/frames.hpp"

namespace flood {
namespace {

std::vector<polder::Box<2>> owned_tiles(const std::vector<PodPlan>& pods, int workers) {
  std::vector<polder::Box<2>> tiles;
  for (const PodPlan& pod : pods) {
    for (int worker = 0; worker < workers; ++worker) {
      const Window owned = pod.owned_by(worker);
      tiles.push_back({{owned.top, owned.left}, {owned.bottom, owned.right}});
    }
  }
  return tiles;
}

}  // namespace

Frames::Frames(polder::Job& job, const Problem& problem, const std::vector<PodPlan>& pods,
               FrameStore store)
    : store_(std::move(store)),
      mosaic_(job, {problem.rows, problem.columns}, owned_tiles(pods, job.pod().size()),
              store_.folder / kFrameLayer) {
  if (!problem.time_step) drafts_.emplace(job, mosaic_);
}

void Frames::write(const Strip& strip, double time) const {
  const auto cells = [&](const polder::Step& step, std::span<float> values) {
    strip.copy_depth(step, values);
  };
  if (drafts_ && time > 0) return drafts_->add(cells, time);
  mosaic_.write(cells, [&](Index frame, const std::string& zarray) {
    return store_.describe(frame, time, zarray);
  });
}

void Frames::settle(const polder::Step& epoch, bool stands) const {
  if (!drafts_->empty(epoch)) stands ? drafts_->publish(store_.describe) : drafts_->discard();
}

}  // namespace flood
