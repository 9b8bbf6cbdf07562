#include "input/live_rain.hpp"

#include <set>
#include <utility>

#include "core/rain.hpp"
#include "input/live_file.hpp"
#include "input/rain_cube.hpp"
#include "input/rain_periods.hpp"
#include "input/refuse.hpp"

namespace flood {
namespace {

namespace fs = std::filesystem;

// The parts of `old` before and after `newer`, and then that.
void lay_over(std::vector<RainGrid>& old, const RainGrid& newer) {
  std::vector<RainGrid> parts;
  for (const RainGrid& grid : old) {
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

class LiveRain {
 public:
  LiveRain(RainFile file, Terrain terrain, const Window& cells, double start_time)
      : file_(std::move(file)),
        live_(file_.raster),
        terrain_(std::move(terrain)),
        cells_(cells),
        start_time_(start_time) {}

  Series read(double /*now*/, double duration) {
    return live_.read(
        duration, [&](double version) { check_wide_rain_grid(open(version, duration), cells_); });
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
  const RainGrid& open(double version, double duration) {
    const std::pair key(version, duration);
    if (const auto found = opened_.find(key); found != opened_.end()) return found->second;
    RainFile copy = file_;
    copy.raster = live_.copy_of(version);
    Fingerprint fingerprint;
    RainGrid grid = read_rain_grid(copy, terrain_, start_time_, duration, fingerprint);
    grid.cells = cells_;
    LiveFile::agree_on(copy.raster, fingerprint);
    return opened_.emplace(key, std::move(grid)).first->second;
  }

  RainFile file_;
  LiveFile live_;
  Terrain terrain_;
  Window cells_;
  double start_time_;
  std::map<std::pair<double, double>, RainGrid> opened_;  // by version and duration
};

}  // namespace

std::uint64_t live_rain_reading(RainFile file, const Terrain& terrain, double from, double until) {
  const fs::path folder = LiveFile(file.raster).folder();
  std::error_code missing;
  for (const fs::path& copy : std::set<fs::path>(fs::directory_iterator(folder, missing), {})) {
    if (copy.filename().string().starts_with('.')) continue;
    file.raster.path = copy;
    try {
      return rain_reading(file, terrain, from, until);
    } catch (const InputError&) {
      continue;  // a version is copied before it is checked
    }
  }
  refuse(folder.string(), "it has no copy of the live file that can be read");
}

Feed live_rain(const RainFile& file, const Terrain& terrain, const Window& cells,
               double start_time) {
  const auto rain = std::make_shared<LiveRain>(file, terrain, cells, start_time);
  return {.name = file.raster.as_written,
          .read = std::bind_front(&LiveRain::read, rain),
          .grids = std::bind_front(&LiveRain::grids, rain)};
}

}  // namespace flood
