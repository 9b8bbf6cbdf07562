// A compressed netCDF-4 file by the CF conventions, whose chunks are tiles.
#pragma once

#include <filesystem>

#include "input/scenario.hpp"
#include "output/hdf5_index.hpp"
#include "output/layer.hpp"

namespace flood {

class NetcdfFile {
 public:
  // With the times of `frames`, each layer has a grid for each. The scenario must outlive this.
  NetcdfFile(const Scenario& scenario, std::vector<Layer> layers, std::vector<double> frames = {});

  // `values` has all of the tile's square, also beyond the grid.
  std::string pack_tile(const Plane<const float>& values) const;

  // The bytes at the start of the file in which no tile may lie.
  std::uint64_t header_room() const;

  // `tiles` count by layer, frame, row and column. The forecast has come as far as `time`.
  void write_header(const std::filesystem::path& path, std::span<const TilePlace> tiles,
                    double time) const;

 private:
  std::string empty_file(const std::filesystem::path& path, double time) const;

  const Scenario& scenario_;
  std::vector<Layer> layers_;
  std::vector<double> frames_;
  ChunkGrid chunks_;
};

bool is_netcdf_of_a_forecast(const std::filesystem::path& path);

}  // namespace flood
