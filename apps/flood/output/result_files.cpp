#include "output/result_files.hpp"

#include <array>
#include <future>
#include <utility>

#include "output/geotiff.hpp"
#include "output/map.hpp"
#include "output/overview.hpp"
#include "output/staging.hpp"
#include "output/tables.hpp"
#include "output/zarr_store.hpp"

namespace flood {
namespace {

constexpr std::array kLayers{Layer{"final_depth", "Depth at the end", "m"},
                             Layer{"greatest_depth", "Greatest depth", "m"},
                             Layer{"arrival_time", "Time at which the water arrived", "s"}};

class ResultFiles final : public Results {
 public:
  ResultFiles(const Scenario& scenario, const std::filesystem::path& folder)
      : scenario_(scenario),
        frames_(folder / "frames.zarr"),
        staging_(folder),
        zarr_(staging_.path() / "results.zarr", scenario, kLayers),
        overview_(scenario.problem.grid()),
        strip_(strip_at(0)) {
    for (const Layer& layer : kLayers) {
      tiffs_.emplace_back((staging_.path() / layer.name).concat(".tif"), scenario, layer);
    }
  }

  void write_reports(std::span<const Report> reports) override {
    write_file(staging_.path() / "gauges.csv", gauge_table(scenario_, reports));
    write_file(staging_.path() / "balance.csv", balance_table(reports));
    reports_.assign(reports.begin(), reports.end());
  }

  void write_band(const Band& band) override {
    overview_.add(band);
    const auto columns = static_cast<std::size_t>(band.window.columns());
    for (std::size_t start = 0; start < band.window.size(); start += columns) {
      for (std::size_t cell = start; cell < start + columns; ++cell) {
        const bool wall = band.bed[cell] == kWall;
        const bool stayed_dry = band.arrival_time[cell] == kNever;
        values_[0].push_back(wall ? kNoData : band.depth[cell]);
        values_[1].push_back(wall ? kNoData : band.greatest_depth[cell]);
        values_[2].push_back(wall || stayed_dry ? kNoData : band.arrival_time[cell]);
      }
      if (values_[0].size() == strip_.size()) write_strip();
    }
  }

  void finish() override {
    if (!strip_.empty()) throw std::logic_error("the results lack some rows of the grid");
    draw_map(staging_.path() / "map.png", scenario_, overview_, reports_);
    await_strip();
    for (GeoTiff& tiff : tiffs_) tiff.close();
    clear_old_frames();
    staging_.publish();
  }

 private:
  // Frames are written in place, and not by every forecast.
  void clear_old_frames() const {
    remove_side_files(frames_);
    if (!std::filesystem::exists(frames_ / kFrameLayer)) return;
    if (scenario_.problem.frame_every > 0) {
      for (const char* name : {"pam", kFrameLayer}) remove_side_files(frames_ / name);
    } else {
      std::filesystem::remove_all(frames_);
    }
  }

  Window strip_at(Index top) const {
    const Problem& problem = scenario_.problem;
    return problem.grid() & Window{top, 0, top + strip_rows(problem.columns), problem.columns};
  }

  // The other workers are idle by now, so each raster gets a thread to compress this strip, while
  // the caller fetches the next.
  void write_strip() {
    await_strip();
    std::swap(values_, leaving_);
    for (std::size_t layer = 0; layer < kLayers.size(); ++layer) {
      const std::span<const float> values = leaving_[layer];
      writes_.push_back(
          std::async(std::launch::async, &GeoTiff::write_strip, &tiffs_[layer], strip_, values));
      writes_.push_back(std::async(std::launch::async, &ZarrStore::write_strip, &zarr_,
                                   kLayers[layer], strip_, values));
      values_[layer].clear();
    }
    strip_ = strip_at(strip_.bottom);
  }

  void await_strip() {
    for (std::future<void>& write : std::exchange(writes_, {})) write.get();
  }

  const Scenario& scenario_;
  std::filesystem::path frames_;
  Staging staging_;
  ZarrStore zarr_;
  std::vector<GeoTiff> tiffs_;
  Overview overview_;
  std::vector<Report> reports_;
  Window strip_;
  std::array<std::vector<float>, kLayers.size()> values_;   // the rows of the strip so far
  std::array<std::vector<float>, kLayers.size()> leaving_;  // the strip before it
  std::vector<std::future<void>> writes_;  // last, so that they end before what they use
};

}  // namespace

std::unique_ptr<Results> open_result_files(const Scenario& scenario,
                                           const std::filesystem::path& folder) {
  return std::make_unique<ResultFiles>(scenario, folder);
}

}  // namespace flood
