#include "output/netcdf_frames.hpp"

#include <cpl_multiproc.h>
#include <fmt/format.h>

#include "core/parallel.hpp"
#include "core/updates.hpp"
#include "output/netcdf_file.hpp"
#include "output/stored_layer.hpp"
#include "output/tiled_file.hpp"

namespace flood {
namespace {

struct UnreadFrames : InputError {
  using InputError::InputError;
};

auto from_store(const auto& read) try { return read(); } catch (const InputError& error) {
  throw UnreadFrames(error.what());
}

}  // namespace

void write_netcdf_frames(const Scenario& scenario, const std::filesystem::path& store,
                         const std::filesystem::path& path) try {
  constexpr Index kPartSide = 1024;
  const Window grid = scenario.problem.grid();
  const std::vector<double> times = from_store([&] { return frame_times(store); });
  const NetcdfFile netcdf(scenario, {{kFrameLayer, "Depth", "m"}}, times);
  TiledFile file{path, netcdf.header_room()};
  const std::vector<Window> parts = tiles_of(grid, kPartSide, kPartSide);
  use_threads(CPLGetNumCPUs());  // of this module. The worker's own have little else to do by now
  write_tiles(times.size() * parts.size(), [&](std::size_t task) {
    const auto frame = static_cast<Index>(task / parts.size());
    Squares squares(parts[task % parts.size()], kNoData);
    from_store([&] { read_stored(store, kFrameLayer, squares.cells(), frame); });
    std::vector<PackedTile> tiles;
    for (const Plane<const float>& tile : squares.tiles()) {
      tiles.push_back({&file, frame * tile_count(grid) + tile_number(tile.window, grid),
                       netcdf.pack_tile(tile)});
    }
    return tiles;
  });
  netcdf.write_header(path, file.places, times.back());
} catch (const UnreadFrames& error) {
  tell({fmt::format("there is no {}, because of {}", path.filename().string(), error.what())});
  std::filesystem::remove(path);
}

}  // namespace flood
