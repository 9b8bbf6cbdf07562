#include "stencil/wavefront.hpp"

#include <numeric>

namespace polder::stencil {
namespace {

constexpr std::size_t kAxes = std::tuple_size_v<LatticePoint>;
constexpr std::uint8_t kDone = 0xff;

}  // namespace

Wavefront::Wavefront(const LatticePoint& extents) : extents_(extents) {
  for (std::size_t axis = kAxes; axis-- > 0;) {
    strides_[axis] = left_;
    left_ *= extents[axis];
    if (lane_length_ <= extents.back()) lane_length_ = left_;
  }
  done_before_.resize(left_);
  if (left_ > 0) ready_.insert(0);
}

void Wavefront::work(const std::function<void(const LatticePoint&)>& task) {
  try {
    for (std::optional<Index> at = take({}); at; at = take(at)) task(point_at(*at));
  } catch (...) {
    halt();
    throw;
  }
}

void Wavefront::halt() {
  const std::scoped_lock lock(mutex_);
  is_halted_ = true;
  changed_.notify_all();
}

bool Wavefront::is_done(const LatticePoint& point) const {
  return done_before_[std::inner_product(point.begin(), point.end(), strides_.begin(), Index{})] ==
         kDone;
}

double Wavefront::share_left() const {
  return left_ == 0 ? 0 : static_cast<double>(left_) / static_cast<double>(done_before_.size());
}

LatticePoint Wavefront::point_at(Index at) const {
  LatticePoint point{};
  for (std::size_t axis = 0; axis < kAxes; ++axis)
    point[axis] = at / strides_[axis] % extents_[axis];
  return point;
}

std::optional<Index> Wavefront::take(std::optional<Index> finished) {
  std::unique_lock lock(mutex_);
  if (finished) {
    busy_lanes_.erase(busy_lanes_.find(*finished / lane_length_));
    release_successors(*finished);
  }
  changed_.wait(lock, [&] { return left_ == 0 || is_halted_ || !ready_.empty(); });
  if (left_ == 0 || is_halted_) {
    changed_.notify_all();
    return std::nullopt;
  }
  const Index next = choose(finished);
  ready_.erase(next);
  busy_lanes_.insert(next / lane_length_);
  if (!ready_.empty()) changed_.notify_one();
  return next;
}

// A point has most of its data from the one before it, and the rest from earlier in its lane. So a
// thread finds all of that in its own caches while it keeps a lane to itself.
Index Wavefront::choose(std::optional<Index> finished) const {
  if (finished && (*finished + 1) % extents_.back() != 0 && ready_.contains(*finished + 1))
    return *finished + 1;
  const auto is_free = [&](Index at) { return !busy_lanes_.contains(at / lane_length_); };
  const auto free = std::ranges::find_if(ready_, is_free);
  return free == ready_.end() ? *ready_.begin() : *free;
}

void Wavefront::release_successors(Index at) {
  --left_;
  done_before_[at] = kDone;
  const LatticePoint point = point_at(at);
  const auto begun = std::ranges::count_if(point, [](Index index) { return index > 0; });
  for (std::size_t axis = 0; axis < kAxes; ++axis) {
    if (point[axis] + 1 == extents_[axis]) continue;
    const Index next = at + strides_[axis];
    if (++done_before_[next] == begun + (point[axis] == 0)) ready_.insert(next);
  }
}

}  // namespace polder::stencil
