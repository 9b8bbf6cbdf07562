#include "input/grid_stack.hpp"

#include "input/classic_netcdf.hpp"
#include "input/refuse.hpp"

namespace flood {
namespace {

constexpr std::size_t kMostOpenGrids = 16;

LabelledArray open_cube(const RasterFile& file, std::string_view what) {
  start_gdal();
  if (!holds_labelled_arrays(file.path) && !begins_as_netcdf(file.path)) {
    refuse(file.path,
           "this is neither netCDF nor Zarr. Grids of {} must be in one such file, with "
           "dimensions of time, y and x.",
           what);
  }
  return LabelledArray(file, true);
}

}  // namespace

GridStack::GridStack(const RasterFile& file, std::optional<Instant> start, Raster::Holds holds,
                     std::string_view what)
    : start_(start),
      holds_(holds),
      input_(file.path),
      cube_(open_cube(file, what)),
      axis_(read_time_axis(cube_, file, start)),
      first_(file, holds, cube_.band(axis_.dimension, 0)) {}

void GridStack::note_misreadings(bool follows_degrees, Fingerprint& fingerprint) const {
  const std::string& name = first_.file().as_written;
  if (axis_.was_misread) fingerprint.note_misreading("times", name);
  if (cube_.was_member_misread()) fingerprint.note_misreading("members", name);
  if (follows_degrees) fingerprint.note_misreading("place", name);
}

std::vector<double> GridStack::read(Index index, const Window& window) const {
  std::unique_lock turn(*first_.band().turn);
  if (open_.size() > kMostOpenGrids)
    std::erase_if(open_, [](const auto& one) { return one.second.use_count() <= 1; });
  std::shared_ptr<const Raster>& open = open_[index];
  if (!open)
    open = std::make_shared<Raster>(first_.file(), holds_, cube_.band(axis_.dimension, index));
  const std::shared_ptr<const Raster> grid = open;
  turn.unlock();
  return grid->read(window);
}

std::string GridStack::position(const Pixel& pixel) const {
  return fmt::format("x = {:.8g}, y = {:.8g}",
                     first_.placement().x(static_cast<double>(pixel.column) + 0.5),
                     first_.placement().y(static_cast<double>(pixel.row) + 0.5));
}

}  // namespace flood
