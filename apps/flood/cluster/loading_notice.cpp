#include "cluster/loading_notice.hpp"

#include <fmt/format.h>

#include <condition_variable>
#include <map>
#include <mutex>
#include <utility>

#include "core/updates.hpp"

namespace flood {

struct LoadingNotice::Progress {
  void note_cells(std::string_view input, std::size_t count) {
    const std::scoped_lock lock(mutex);
    if (own_cells > 0) raise(input, shares[input] + static_cast<double>(count) / own_cells);
  }

  void note_share(std::string_view input, double share) {
    const std::scoped_lock lock(mutex);
    raise(input, share);
  }

  // What is read again is no progress.
  void raise(std::string_view input, double share) {
    if (std::min(share, 1.0) > shares[input])
      newest = {input, shares[input] = std::min(share, 1.0)};
  }

  void tell_until(const std::stop_token& stop) {
    constexpr std::chrono::seconds kLeastGap{3};
    std::condition_variable_any never;
    for (std::chrono::seconds waited{};;) {
      const std::chrono::seconds gap = std::max(kLeastGap, waited / 5);
      std::unique_lock lock(mutex);
      if (never.wait_for(lock, stop, gap, [&] { return stop.stop_requested(); })) return;
      const auto [input, share] = std::exchange(newest, {});
      lock.unlock();
      waited += gap;
      tell({fmt::format("loading for {} s: {}", waited.count(),
                        input.empty() ? "checks, and other machines"
                                      : fmt::format("{:.0f}% of the {}", 100 * share, input))});
    }
  }

  std::mutex mutex;
  double own_cells = 0;
  std::map<std::string_view, double> shares;   // that have been read, by input
  std::pair<std::string_view, double> newest;  // since the last line: an input, and its share
};

LoadingNotice::LoadingNotice()
    : progress_(std::make_shared<Progress>()),
      teller_(std::bind_front(&Progress::tell_until, progress_)) {}

Problem LoadingNotice::watched(Problem problem) const {
  const auto watch = [&](Field& field, std::string_view name) {
    if (!field) return;
    field = [read = field, name, progress = progress_](const Window& window,
                                                       std::span<float> values) {
      read(window, values);
      progress->note_cells(name, window.size());
    };
  };
  watch(problem.bed, "terrain");
  watch(problem.manning_field, "roughness");
  watch(problem.infiltration_field, "infiltration");
  watch(problem.initial_depth, "initial water");
  watch(problem.earlier.greatest_depth, "earlier peaks");
  for (RainGrid& rain : problem.rain_grids) {
    rain.rates = [read = rain.rates, periods = static_cast<double>(rain.times.size() - 1),
                  progress = progress_](std::size_t period, std::span<const PixelRun> pixels) {
      progress->note_share("rain", static_cast<double>(period + 1) / periods);
      return read(period, pixels);
    };
  }
  return problem;
}

void LoadingNotice::set_own_cells(std::size_t count) const {
  const std::scoped_lock lock(progress_->mutex);
  progress_->own_cells = static_cast<double>(count);
}

}  // namespace flood
