#include "stencil/wavefront.hpp"

#include <optional>
#include <set>
#include <tuple>

namespace polder::stencil {
namespace {

constexpr std::size_t kAxes = std::tuple_size_v<LatticePoint>;

constexpr Index kBandsInLane = 12;

class Wavefront {
 public:
  Wavefront(const LatticePoint& extents, int threads)
      : extents_(extents), bands_(threads > 1 ? kBandsInLane : 1) {
    for (std::size_t axis = kAxes; axis-- > 0;) {
      strides_[axis] = left_;
      left_ *= extents[axis];
      if (lane_length_ <= extents.back()) lane_length_ = left_;
    }
    done_before_.resize(left_);
    ready_.insert(0);
  }

  void work(const std::function<void(const LatticePoint&)>& task) {
    try {
      for (std::optional<Index> at = take({}); at; at = take(at)) task(point_at(*at));
    } catch (...) {
      const std::scoped_lock lock(mutex_);
      left_ = 0;
      changed_.notify_all();
      throw;
    }
  }

 private:
  LatticePoint point_at(Index at) const {
    LatticePoint point{};
    for (std::size_t axis = 0; axis < kAxes; ++axis)
      point[axis] = at / strides_[axis] % extents_[axis];
    return point;
  }

  std::optional<Index> take(std::optional<Index> finished) {
    std::unique_lock lock(mutex_);
    if (finished) finish(*finished);
    changed_.wait(lock, [&] { return left_ <= 0 || !ready_.empty(); });
    if (left_ <= 0) {
      changed_.notify_all();
      return std::nullopt;
    }
    const Index next = choose_after(finished);
    ready_.erase(next);
    busy_lanes_.insert(next / lane_length_);
    if (!ready_.empty()) changed_.notify_one();
    return next;
  }

  // A point has most of its data from the one before it, and the rest from earlier in its lane. So
  // a thread finds all of that in its own caches while it keeps a lane to itself. But the last
  // lane would be left to one thread, so lanes advance together, each a band behind the one before.
  Index choose_after(std::optional<Index> finished) const {
    if (finished && point_at(*finished + 1).back() > 0 && ready_.contains(*finished + 1)) {
      return *finished + 1;
    }
    const auto band_of = [&](Index at) { return at * bands_ / lane_length_; };
    return std::ranges::min(ready_, {}, [&](Index at) {
      const bool is_elsewhere = !finished || band_of(at) != band_of(*finished);
      return std::tuple(busy_lanes_.contains(at / lane_length_), is_elsewhere,
                        at / lane_length_ + band_of(at) % bands_);
    });
  }

  void finish(Index at) {
    --left_;
    busy_lanes_.erase(busy_lanes_.find(at / lane_length_));
    const LatticePoint point = point_at(at);
    const auto begun = std::ranges::count_if(point, [](Index index) { return index > 0; });
    for (std::size_t axis = 0; axis < kAxes; ++axis) {
      if (point[axis] + 1 == extents_[axis]) continue;
      const Index next = at + strides_[axis];
      if (++done_before_[next] == begun + (point[axis] == 0)) ready_.insert(next);
    }
  }

  LatticePoint extents_;
  Index bands_;
  LatticePoint strides_{};
  Index lane_length_ = 1;  // of a line of tiles, with all their steps
  std::mutex mutex_;
  std::condition_variable changed_;
  Index left_ = 1;
  std::vector<std::uint8_t> done_before_;
  std::set<Index> ready_;
  std::multiset<Index> busy_lanes_;
};

}  // namespace

void run_wavefront(const LatticePoint& extents,
                   const std::function<void(const LatticePoint&)>& task, Threads& threads,
                   const std::function<void()>& errand) {
  Wavefront wavefront(extents, threads.count());
  threads.run([&] { wavefront.work(task); }, errand);
}

}  // namespace polder::stencil
