#include "input/live_rain.hpp"

#include <utility>

#include "core/rain.hpp"
#include "input/live_file.hpp"
#include "input/open_versions.hpp"
#include "input/rain_cube.hpp"
#include "input/rain_periods.hpp"
#include "input/refuse.hpp"

namespace flood {
namespace {

// The parts of `old` before and after `newer`, and then that.
void lay_over(std::vector<RainGrid>& old, const RainGrid& newer) {
  std::vector<RainGrid> parts;
  for (RainGrid& grid : old) {
    if (grid.times.back() <= newer.times.front() || grid.times.front() >= newer.times.back()) {
      if (grid.times.front() < grid.times.back()) parts.push_back(std::move(grid));
      continue;
    }
    for (const auto& [from, until] : {std::pair(grid.times.front(), newer.times.front()),
                                      std::pair(newer.times.back(), grid.times.back())}) {
      if (std::max(from, grid.times.front()) >= std::min(until, grid.times.back())) continue;
      for (double& time : parts.emplace_back(grid).times) time = std::clamp(time, from, until);
    }
  }
  parts.push_back(newer);
  std::ranges::sort(parts, {}, [](const RainGrid& grid) { return grid.times.front(); });
  old = std::move(parts);
}

// Its unbroken runs of periods, without the gaps between them.
std::vector<RainGrid> runs_of(const RainGrid& grid) {
  std::vector<RainGrid> runs;
  std::vector<std::size_t> ends = grid.gaps;
  ends.push_back(grid.times.size() - 1);
  for (std::size_t first = 0; const std::size_t end : ends) {
    if (first < end) {
      for (double& time : runs.emplace_back(grid).times)
        time = std::clamp(time, grid.times[first], grid.times[end]);
    }
    first = end + 1;
  }
  return runs;
}

class LiveRain : public std::enable_shared_from_this<LiveRain> {
 public:
  LiveRain(RainFile file, Terrain terrain, const Window& cells, double start_time)
      : file_(std::move(file)),
        live_(file_.raster, start_time),
        terrain_(std::move(terrain)),
        cells_(cells),
        start_time_(start_time) {}

  Series read(double now, double duration) {
    return live_.read(now, duration, [&](double version) {
      check_wide_rain_grid(open(version, duration), cells_);
    });
  }

  std::vector<RainGrid> grids(std::span<const double> versions, double duration) {
    std::vector<RainGrid> grids;
    for (const double version : versions) {
      for (const RainGrid& run : runs_of(open(version, duration))) lay_over(grids, run);
    }
    double reached = start_time_;
    const auto reach = [&](double time) {
      if (time > reached && !file_.gaps_are_dry) refuse_gap(file_, reached, time);
    };
    for (const RainGrid& grid : grids) {
      reach(grid.times.front());
      reached = grid.times.back();
    }
    reach(duration);
    return grids;
  }

 private:
  using Key = std::pair<double, double>;  // a version and a duration

  // It has its file open only while that is being read.
  RainGrid open(double version, double duration) {
    const Key key(version, duration);
    if (!outlines_.contains(key)) {
      const auto whole = opened_[key];
      outlines_[key] = {.cells = cells_, .times = whole->times, .gaps = whole->gaps};
    }
    RainGrid grid = outlines_[key];
    grid.pixel_over = [key, self = shared_from_this()](Index row, Index column) {
      return self->opened_[key]->pixel_over(row, column);
    };
    grid.rates = [key, self = shared_from_this()](std::size_t period,
                                                  std::span<const PixelRun> pixels) {
      return self->opened_[key]->rates(period, pixels);
    };
    return grid;
  }

  RainGrid read_copy(const Key& key) const {
    const auto [version, duration] = key;
    RainFile copy = file_;
    copy.raster = live_.copy_of(version);
    Fingerprint fingerprint;
    RainGrid grid = read_rain_grid(copy, terrain_, cells_, start_time_, duration, fingerprint);
    LiveFile::agree_on(copy.raster, fingerprint);
    return grid;
  }

  RainFile file_;
  LiveFile live_;
  Terrain terrain_;
  Window cells_;
  double start_time_;
  std::map<Key, RainGrid> outlines_;
  OpenVersions<Key, RainGrid> opened_{std::bind_front(&LiveRain::read_copy, this)};
};

}  // namespace

std::uint64_t live_rain_reading(RainFile file, const Terrain& terrain, double from, double until) {
  const LiveFile live(file.raster);
  std::uint64_t reading = 0;
  const auto read = [&](const RasterFile& copy) {
    file.raster = copy;
    reading = rain_reading(file, terrain, from, until);
  };
  if (live.read_any_copy(read)) return reading;
  refuse(live.folder().string(), "it has no copy of the live file that can be read");
}

Feed live_rain(const RainFile& file, const Terrain& terrain, const Window& cells,
               double start_time) {
  const auto rain = std::make_shared<LiveRain>(file, terrain, cells, start_time);
  return {.name = file.raster.as_written,
          .read = std::bind_front(&LiveRain::read, rain),
          .grids = std::bind_front(&LiveRain::grids, rain),
          .rained_on = cells};
}

}  // namespace flood
