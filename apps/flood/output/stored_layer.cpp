#include "output/stored_layer.hpp"

#include "core/parallel.hpp"
#include "input/labelled_array.hpp"
#include "input/refuse.hpp"

namespace flood {
namespace {

std::shared_ptr<GDALMDArray> open_array(const std::filesystem::path& store,
                                        const std::string& name) {
  start_gdal();
  const std::array<const char*, 2> drivers{"Zarr", nullptr};
  const GDALDatasetUniquePtr dataset(
      GDALDataset::Open(store.c_str(), GDAL_OF_MULTIDIM_RASTER, drivers.data()));
  auto array = dataset ? dataset->GetRootGroup()->OpenMDArray(name) : nullptr;
  if (!array) refuse((store / name).string(), "this array is missing");
  return array;
}

}  // namespace

void read_stored(const std::filesystem::path& store, const std::string& layer,
                 const Plane<float>& values, std::optional<Index> frame) {
  const auto array = open_array(store, layer);
  const Window& cells = values.window;
  const auto rows = static_cast<Index>(array->GetBlockSize().end()[-2]);
  const auto columns = static_cast<Index>(array->GetBlockSize().back());
  // GDAL would give NODATA for them.
  for (const Window& chunk : tiles_of(cells, rows, columns)) {
    const auto file = store / layer /
                      fmt::format("{}{}.{}", frame ? fmt::format("{}.", *frame) : "",
                                  chunk.top / rows, chunk.left / columns);
    if (!exists(file)) refuse(file.string(), "this chunk is missing");
  }
  const auto by_dimension = [&]<class T>(T, std::array<Index, 3> numbers) {
    return std::vector<T>(numbers.begin() + (frame ? 0 : 1), numbers.end());
  };
  const GdalErrors errors;
  if (!array->Read(by_dimension(GUInt64(), {frame.value_or(0), cells.top, cells.left}).data(),
                   by_dimension(std::size_t(), {1, cells.rows(), cells.columns()}).data(), nullptr,
                   by_dimension(GPtrDiff_t(), {0, values.stride, 1}).data(),
                   GDALExtendedDataType::Create(GDT_Float32), values.data)) {
    refuse((store / layer).string(), "cannot read this array: {}", errors.first());
  }
}

std::vector<double> frame_times(const std::filesystem::path& store) {
  std::vector<double> times = numbers_of(*open_array(store, "time"));
  if (times.empty()) refuse(store.string(), "cannot read its times");
  return times;
}

}  // namespace flood
