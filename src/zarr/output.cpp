#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "polder/zarr.hpp"
#include "zarr/files.hpp"
#include "zarr/writer.hpp"

namespace polder::zarr {

namespace fs = std::filesystem;
using Json = nlohmann::json;

Output::Output(Job& job, core::ArrayId array, std::string dtype, const fs::path& store,
               std::vector<std::string> dimensions)
    : worker_(&job.untyped()),
      array_(array),
      dtype_(std::move(dtype)),
      dimensions_(std::move(dimensions)),
      group_(worker_->info(array).per_pod ? job.pod() : job.group(0)) {
  const core::ArrayInfo info = worker_->info(array);
  if (dimensions_.size() != info.dimensions && dimensions_.size() != info.dimensions + 1) {
    job.fail(fmt::format("the output of array '{}' needs {} dimension names, or {} for frames",
                         info.name, info.dimensions, info.dimensions + 1));
  }
  if (info.name.empty() || info.name.starts_with('.') ||
      info.name.find_first_of("/\\") != info.name.npos) {
    job.fail(fmt::format("'{}' cannot name a folder in a store. Rename the array", info.name));
  }
  folder_ = fs::absolute(store) / info.name;
  if (info.per_pod) folder_ += fmt::format("_pod{}", group_.index());
  written_ = job.state<Index>(fmt::format("writes of '{}'", info.name));
}

void Output::write() const {
  const core::ArrayInfo info = worker_->info(array_);
  const bool framed = dimensions_.size() > info.dimensions;
  const auto writer_for = [&](Index written) {
    std::vector<Box<3>> tiles;
    for (int member = 0; member < group_.size(); ++member) {
      tiles.push_back(worker_->tile(array_, group_.first_rank() + member));
    }
    const Grid grid{.bounds = worker_->bounds(array_),
                    .chunk = chunk_for(tiles, info.element.size),
                    .dimensions = info.dimensions,
                    .frame = framed ? std::optional(written) : std::nullopt};
    return Writer(folder_, grid, std::move(tiles), group_.member(), info.element.size);
  };
  const auto withdraw = [&](Index written) {
    if (!framed || written == 0) remove_file(folder_ / ".zarray");
  };
  const auto write_tile = [&](const Step& step, const Writer& writer) {
    writer.write_tile(
        {worker_->view(step.step_id(), array_, core::ViewMode::kRead, {}), info.element.size});
  };
  const auto publish = [&](Index written, const Writer& writer) {
    if (!framed || written == 0) {
      writer.replace(folder_.parent_path() / ".zgroup", Json{{"zarr_format", 2}}.dump());
      writer.replace(folder_ / ".zattrs",
                     Json{{"_ARRAY_DIMENSIONS", dimensions_}}.dump(2, ' ', true));
    }
    writer.replace(folder_ / ".zarray", writer.description(dtype_));
  };
  write_in_phases(group_, written_, folder_, {writer_for, withdraw, write_tile, publish});
}

}  // namespace polder::zarr
