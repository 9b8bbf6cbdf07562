#include "input/live_air.hpp"

#include "core/air.hpp"
#include "input/live_file.hpp"
#include "input/open_versions.hpp"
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

class LiveAir : public std::enable_shared_from_this<LiveAir> {
 public:
  LiveAir(AirFile file, const Quantity& quantity, Terrain terrain, double start_time)
      : file_(std::move(file)),
        live_(file_.raster, start_time),
        quantity_(quantity),
        terrain_(std::move(terrain)),
        start_time_(start_time) {}

  Series read(double now, double duration) {
    return live_.read(now, duration, [&](double version) {
      check_air_grids(open(version), terrain_.grid(), -HUGE_VAL, HUGE_VAL);
    });
  }

  AirGrids grids(std::span<const double> numbers, double duration) {
    std::vector<AirGrids> versions;
    for (const double number : numbers) versions.push_back(open(number));
    for (const double number : numbers) require_same_axes(numbers[0], number);
    AirGrids all = laid_over_each_other(versions);
    require_times(file_, all, start_time_, duration);
    std::ranges::sort(versions, {}, [](const AirGrids& one) { return one.times.front(); });
    double reached = start_time_;
    for (const AirGrids& version : versions) {
      const double next = std::min(version.times.front(), duration);
      if (reached < next) refuse_gaps(file_, all.times, reached, next);
      reached = std::max(reached, version.times.back());
    }
    return all;
  }

 private:
  // What is kept of a version whose file is closed.
  struct Outline {
    std::vector<double> times;
    double pixel_size = 0;
    std::optional<float> north_x;  // of its own axes
  };

  void require_same_axes(double first, double later) const {
    if (outlines_.at(first).north_x == outlines_.at(later).north_x) return;
    refuse(file_.raster.path,
           "its wind is along other axes than at first. Write it as it was then.");
  }

  // It has its file open only while that is being read.
  AirGrids open(double version) {
    if (!outlines_.contains(version)) {
      const auto whole = opened_[version];
      outlines_[version] = {whole->times, whole->pixel_size,
                            whole->axes ? std::optional(whole->axes(0, 0).north_x) : std::nullopt};
    }
    const Outline& outline = outlines_[version];
    AirGrids grids{outline.times, outline.pixel_size};
    const auto self = shared_from_this();
    grids.read = [version, self](std::size_t time, const Window& nodes, Index spacing) {
      return self->opened_[version]->read(time, nodes, spacing);
    };
    if (outline.north_x)
      grids.axes = [version, self](Index row, Index column) {
        return self->opened_[version]->axes(row, column);
      };
    return grids;
  }

  AirGrids read_copy(double version) const {
    AirFile copy = file_;
    copy.raster = live_.copy_of(version);
    Fingerprint fingerprint;
    AirGrids grids = open_air_grids(copy, quantity_, terrain_, start_time_, HUGE_VAL, fingerprint);
    LiveFile::agree_on(copy.raster, fingerprint);
    return grids;
  }

  AirFile file_;
  LiveFile live_;
  const Quantity& quantity_;
  Terrain terrain_;
  double start_time_;
  std::map<double, Outline> outlines_;
  OpenVersions<double, AirGrids> opened_{std::bind_front(&LiveAir::read_copy, this)};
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
