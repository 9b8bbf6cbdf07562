#include "ensemble/rasters.hpp"

#include <fmt/format.h>

#include "output/geotiff.hpp"
#include "output/netcdf_file.hpp"
#include "output/normal_water.hpp"
#include "output/stored_layer.hpp"
#include "output/tiled_file.hpp"

namespace flood {
namespace {

enum { kGreatestDepth, kEarliestArrival, kFirstProbability };

std::vector<Layer> layers_of(const Ensemble& ensemble) {
  std::vector<Layer> layers{{"greatest_depth", "Greatest depth of any member", "m"},
                            {"earliest_arrival", "Time at which any member's water arrived", "s",
                             nullptr, Layer::Kind::kMoment}};
  for (const float depth : ensemble.depths) {
    layers.push_back({fmt::format("probability_{}m", depth),
                      fmt::format("Probability of at least {} m of water", depth), "1"});
  }
  return layers;
}

// What the members make of one block. Its lists are row by row.
class Combined {
 public:
  Combined(const Ensemble& ensemble, const Window& cells)
      : ensemble_(ensemble),
        cells_(cells),
        layers_(kFirstProbability + ensemble.depths.size(), std::vector(cells.size(), kNoData)),
        weights_(ensemble.depths.size(), std::vector<double>(cells.size())),
        normal_water_(cells.size(), 1) {
    for (const Member& member : ensemble.members) add(member);
    const double whole = ensemble.weight();
    for (std::size_t depth = 0; depth < weights_.size(); ++depth) {
      std::ranges::transform(
          weights_[depth], layers_[kGreatestDepth], layers_[kFirstProbability + depth].begin(),
          [&](double weight, float greatest) {
            return greatest == kNoData ? kNoData : static_cast<float>(weight / whole);
          });
    }
  }

  Squares squares(std::size_t layer) const {
    Squares squares(cells_, kNoData);
    const Plane<const float> values{layers_[layer].data(), cells_};
    for (Index row = cells_.top; row < cells_.bottom; ++row)
      std::copy_n(values.at(row, cells_.left), cells_.columns(),
                  squares.cells().at(row, cells_.left));
    return squares;
  }

  std::string overview() const {
    constexpr float kAnyChance = 1e-30F;
    std::vector<float> bed(cells_.size());
    ensemble_.scenario.problem.bed(cells_, bed);
    std::vector<float> percent = layers_[kFirstProbability];
    for (float& value : percent) value *= 100;
    Overview overview(ensemble_.scenario.problem.grid(), cells_);
    overview.add({bed.data(), cells_}, {percent.data(), cells_}, normal_water_, kAnyChance, 50);
    return overview.bytes();
  }

 private:
  void add(const Member& member) {
    const std::filesystem::path store = member.folder(ensemble_.out) / "results.zarr";
    std::vector<float> depths(cells_.size());
    std::vector<float> arrivals(cells_.size());
    read_stored(store, "greatest_depth", {depths.data(), cells_});
    read_stored(store, "arrival_time", {arrivals.data(), cells_});
    const std::vector<float> is_normal =
        normal_water_in(ensemble_.scenario, {.bed = {nullptr, cells_},
                                             .greatest_depth = {depths.data(), cells_},
                                             .arrival_time = {arrivals.data(), cells_}});
    for (std::size_t cell = 0; cell < cells_.size(); ++cell) {
      normal_water_[cell] *= is_normal[cell];
      layers_[kGreatestDepth][cell] = std::max(layers_[kGreatestDepth][cell], depths[cell]);
      float& earliest = layers_[kEarliestArrival][cell];
      if (arrivals[cell] != kNoData && (earliest == kNoData || arrivals[cell] < earliest))
        earliest = arrivals[cell];
      for (std::size_t depth = 0; depth < weights_.size(); ++depth) {
        if (depths[cell] >= ensemble_.depths[depth]) weights_[depth][cell] += member.weight;
      }
    }
  }

  const Ensemble& ensemble_;
  Window cells_;
  std::vector<std::vector<float>> layers_;
  std::vector<std::vector<double>> weights_;  // by depth, of the members that reach it
  std::vector<float> normal_water_;           // in all members
};

}  // namespace

Overview write_rasters(const Ensemble& ensemble, const std::filesystem::path& folder) {
  const Scenario& scenario = ensemble.scenario;
  const Window grid = scenario.problem.grid();
  const Blocks blocks(grid);
  const std::vector<Layer> layers = layers_of(ensemble);
  std::vector<TiledFile> tiffs;
  tiffs.reserve(layers.size());
  for (const Layer& layer : layers)
    tiffs.push_back({folder / (layer.name + ".tif"), header_room(scenario)});
  const NetcdfFile netcdf(scenario, layers);
  TiledFile of_netcdf{folder / "ensemble.nc", netcdf.header_room()};
  std::vector<std::string> overviews(blocks.count());

  write_tiles(blocks.count(), [&](std::size_t block) {
    const Combined combined(ensemble, blocks.window(static_cast<Index>(block)));
    overviews[block] = combined.overview();
    std::vector<PackedTile> tiles;
    for (Index layer = 0; layer < std::ssize(layers); ++layer) {
      const Squares squares = combined.squares(layer);
      for (const Plane<const float>& tile : squares.tiles()) {
        const Index number = tile_number(tile.window, grid);
        tiles.push_back({&tiffs[layer], number, pack_tile(tile)});
        if (scenario.wants_netcdf)
          tiles.push_back({&of_netcdf, layer * tile_count(grid) + number, netcdf.pack_tile(tile)});
      }
    }
    return tiles;
  });

  for (std::size_t layer = 0; layer < layers.size(); ++layer)
    write_header(tiffs[layer].path, scenario, layers[layer], tiffs[layer].places);
  if (scenario.wants_netcdf)
    netcdf.write_header(of_netcdf.path, of_netcdf.places, scenario.problem.duration);
  Overview overview(grid, grid);
  for (Index block = 0; block < blocks.count(); ++block)
    overview.add(blocks.window(block), overviews[block]);
  return overview;
}

}  // namespace flood
