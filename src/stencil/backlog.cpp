#include "stencil/backlog.hpp"

#include "model/errors.hpp"

namespace polder::stencil {

void Backlog::begin(const Stepper& stepper, Onsets onsets, const Zones& zones, const Box3& cells) {
  POLDER_ASSERT(!sweep_);
  cells_ = cells;
  if (cells.empty()) return;
  zones_ = zones;
  sweep_.emplace(stepper, std::move(onsets), zones.heart(cells), threads_.count());
}

void Backlog::leave_to_threads() {
  if (share_left() == 0) return;
  is_left_ = true;
  threads_.leave([this] { time_.step_behind([&] { sweep_->work(); }); });
}

void Backlog::take_back() {
  if (!std::exchange(is_left_, false)) return;
  sweep_->wavefront().halt();
  threads_.join();
  sweep_->wavefront().resume();
}

void Backlog::confine_to(const Box3& box) {
  if (box.covers(cells_)) return;
  cells_ = overlap(cells_, box);
  if (share_left() > 0) time_.step([&] { sweep_->narrow(zones_->funnel_in(cells_), threads_); });
}

void Backlog::finish(const std::function<void()>& errand) {
  if (sweep_) time_.step([&] { sweep_->finish(threads_, errand); });
  sweep_.reset();
  cells_ = {};
}

}  // namespace polder::stencil
