#include "input/live_air.hpp"

#include "input/live_file.hpp"
#include "input/refuse.hpp"

namespace flood {
namespace {

// Each replaces the grids of those before it, from its first time to its last.
AirGrids laid_over_each_other(const std::vector<AirGrids>& versions) {
  struct Source {
    std::size_t version;
    std::size_t time;
  };
  std::map<double, Source> by_time;
  AirGrids all{.pixel_size = versions[0].pixel_size, .axes = versions[0].axes};
  for (std::size_t version = 0; version < versions.size(); ++version) {
    const std::vector<double>& times = versions[version].times;
    by_time.erase(by_time.lower_bound(times.front()), by_time.upper_bound(times.back()));
    for (std::size_t time = 0; time < times.size(); ++time) by_time[times[time]] = {version, time};
    all.pixel_size = std::min(all.pixel_size, versions[version].pixel_size);
  }
  std::vector<Source> sources;
  for (const auto& [time, source] : by_time) {
    all.times.push_back(time);
    sources.push_back(source);
  }
  all.read = [versions, sources](std::size_t time, const Window& nodes, Index spacing) {
    return versions[sources[time].version].read(sources[time].time, nodes, spacing);
  };
  return all;
}

class LiveAir {
 public:
  LiveAir(AirFile file, const Quantity& quantity, Terrain terrain, double start_time)
      : file_(std::move(file)),
        live_(file_.raster),
        quantity_(quantity),
        terrain_(std::move(terrain)),
        start_time_(start_time) {}

  Series read(double /*now*/, double duration) {
    return live_.read(duration, [&](double version) { check_values(open(version)); });
  }

  AirGrids grids(std::span<const double> numbers, double duration) {
    std::vector<AirGrids> versions;
    for (const double number : numbers) versions.push_back(open(number));
    for (const AirGrids& version : versions) require_same_axes(versions[0], version);
    AirGrids all = laid_over_each_other(versions);
    require_times(file_, all, start_time_, duration);
    return all;
  }

 private:
  // With a node in each pixel.
  void check_values(const AirGrids& grids) const {
    const Window cells = terrain_.grid();
    const auto longest = static_cast<double>(std::max(cells.rows(), cells.columns()));
    const auto spacing = static_cast<Index>(std::clamp(grids.pixel_size, 1.0, longest));
    const Window nodes{0, 0, (cells.rows() - 1) / spacing + 2, (cells.columns() - 1) / spacing + 2};
    for (std::size_t time = 0; time < grids.times.size(); ++time) grids.read(time, nodes, spacing);
  }

  void require_same_axes(const AirGrids& first, const AirGrids& later) const {
    const auto north = [](const AirGrids& grids) {
      return grids.axes ? grids.axes(0, 0).north_x : 2;
    };
    if (north(first) == north(later)) return;
    refuse(file_.raster.path,
           "its wind is along other axes than at first. Write it as it was then.");
  }

  const AirGrids& open(double version) {
    if (const auto found = opened_.find(version); found != opened_.end()) return found->second;
    AirFile copy = file_;
    copy.raster = live_.copy_of(version);
    Fingerprint fingerprint;
    AirGrids grids = open_air_grids(copy, quantity_, terrain_, fingerprint);
    LiveFile::agree_on(copy.raster, fingerprint);
    return opened_.emplace(version, std::move(grids)).first->second;
  }

  AirFile file_;
  LiveFile live_;
  const Quantity& quantity_;
  Terrain terrain_;
  double start_time_;
  std::map<double, AirGrids> opened_;
};

}  // namespace

Feed live_air(const AirFile& file, const Quantity& quantity, const Terrain& terrain,
              double start_time) {
  const auto air = std::make_shared<LiveAir>(file, quantity, terrain, start_time);
  return {.name = file.raster.as_written,
          .read = std::bind_front(&LiveAir::read, air),
          .air_grids = std::bind_front(&LiveAir::grids, air)};
}

}  // namespace flood
