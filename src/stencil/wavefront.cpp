#include "stencil/wavefront.hpp"

#include <optional>
#include <queue>

namespace polder::stencil {
namespace {

constexpr std::size_t kAxes = std::tuple_size_v<LatticePoint>;

class Wavefront {
 public:
  explicit Wavefront(const LatticePoint& extents) : extents_(extents) {
    for (std::size_t axis = kAxes; axis-- > 0;) {
      strides_[axis] = left_;
      left_ *= extents[axis];
    }
    done_before_.resize(left_);
    ready_.push(0);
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

  // The next point along the last axis has most of its data in this thread's cache.
  std::optional<Index> take(std::optional<Index> finished) {
    std::unique_lock lock(mutex_);
    std::optional<Index> next = finished ? release_successors(*finished) : std::nullopt;
    if (!next) changed_.wait(lock, [&] { return left_ <= 0 || !ready_.empty(); });
    if (left_ <= 0) {
      changed_.notify_all();
      return std::nullopt;
    }
    if (!next) {
      next = ready_.top();
      ready_.pop();
    }
    if (!ready_.empty()) changed_.notify_one();
    return next;
  }

  std::optional<Index> release_successors(Index at) {
    --left_;
    std::optional<Index> own;
    const LatticePoint point = point_at(at);
    const auto begun = std::ranges::count_if(point, [](Index index) { return index > 0; });
    for (std::size_t axis = 0; axis < kAxes; ++axis) {
      if (point[axis] + 1 == extents_[axis]) continue;
      const Index next = at + strides_[axis];
      if (++done_before_[next] < begun + (point[axis] == 0)) continue;
      axis + 1 == kAxes ? static_cast<void>(own = next) : ready_.push(next);
    }
    return own;
  }

  LatticePoint extents_;
  LatticePoint strides_{};
  std::mutex mutex_;
  std::condition_variable changed_;
  Index left_ = 1;
  std::vector<std::uint8_t> done_before_;
  std::priority_queue<Index, std::vector<Index>, std::greater<>> ready_;
};

}  // namespace

void run_wavefront(const LatticePoint& extents,
                   const std::function<void(const LatticePoint&)>& task, Threads& threads,
                   const std::function<void()>& errand) {
  Wavefront wavefront(extents);
  threads.run([&] { wavefront.work(task); }, errand);
}

}  // namespace polder::stencil
