#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "polder/local_path.hpp"
#include "polder/zarr.hpp"
#include "zarr/files.hpp"
#include "zarr/writer.hpp"

namespace polder::zarr {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;

std::vector<Box<3>> tiles_of(core::Worker& worker, core::ArrayId array, const Group& group) {
  std::vector<Box<3>> tiles;
  tiles.reserve(group.size());
  for (int member = 0; member < group.size(); ++member) {
    tiles.push_back(worker.tile(array, group.first_rank() + member));
  }
  return tiles;
}

// The chunk of the frames that the folder holds, if it shows any.
std::optional<Point<3>> stored_chunk(const fs::path& folder, std::size_t dimensions) {
  const auto text = read_file(folder / ".zarray");
  if (!text) return std::nullopt;
  const std::vector<Index> extents = Json::parse(*text).at("chunks");
  if (extents.size() != dimensions + 1) throw std::runtime_error("it holds another array's frames");
  Point<3> chunk{1, 1, 1};
  std::copy(extents.begin() + 1, extents.end(), chunk.at.end() - dimensions);
  return chunk;
}

}  // namespace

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
  if (const std::string why = refusal_of_address(store); !why.empty()) job.fail(why);
  folder_ = fs::absolute(store) / info.name;
  if (info.per_pod) folder_ += fmt::format("_pod{}", group_.index());
  written_ = job.state<Index>(fmt::format("writes of '{}'", info.name));
  framed_ = dimensions_.size() > info.dimensions;
  frame_chunk_ = chunk_for(
      info.is_field ? std::vector{worker_->bounds(array)} : tiles_of(*worker_, array, group_),
      info.element.size);
  worker_->will_write(folder_, written_.id);
  series().settle(group_);
}

Series Output::series() const {
  return {worker_, folder_, written_, framed_ ? Series::kFrames : Series::kWholeArrays};
}

Writer Output::writer(Index written) const {
  const core::ArrayInfo info = worker_->info(array_);
  std::vector<Box<3>> tiles = tiles_of(*worker_, array_, group_);
  Grid grid{.bounds = worker_->bounds(array_),
            .chunk = framed_ ? frame_chunk_ : chunk_for(tiles, info.element.size),
            .dimensions = info.dimensions,
            .frame = framed_ ? std::optional(written) : std::nullopt};
  if (framed_ && written > 0) {
    grid.chunk = stored_chunk(folder_, info.dimensions).value_or(grid.chunk);
  }
  return {{series(), written, group_.member()},
          grid,
          std::move(tiles),
          group_.member(),
          info.element.size};
}

void Output::check(const Writer& to) const {
  if (!framed_ || to.progress().write() == 0) return;
  const Json array = Json::parse(read_file(folder_ / ".zarray").value());
  const Json own = Json::parse(to.description(dtype_));
  if (array["dtype"] != own["dtype"] ||
      !std::equal(own["shape"].begin() + 1, own["shape"].end(), array["shape"].begin() + 1)) {
    throw std::runtime_error("its earlier frames are of another type or size. Rename the array");
  }
}

void Output::publish(const Writer& to) const {
  const Progress& progress = to.progress();
  if (!framed_ || progress.write() == 0) {
    progress.replace(folder_.parent_path() / ".zgroup", Json{{"zarr_format", 2}}.dump());
    progress.replace(folder_ / ".zattrs",
                     Json{{"_ARRAY_DIMENSIONS", dimensions_}}.dump(2, ' ', true));
  }
  progress.replace(folder_ / ".zarray", to.description(dtype_));
}

void Output::write() const {
  worker_->will_write(folder_, written_.id);
  const auto write_tile = [&](const Step& step, const Writer& to) {
    to.write_tile({worker_->view(step.step_id(), array_, core::ViewMode::kRead, {}),
                   worker_->info(array_).element.size});
  };
  write_in_phases(group_, written_, folder_,
                  {std::bind_front(&Output::writer, this), write_tile,
                   std::bind_front(&Output::publish, this), std::bind_front(&Output::check, this)});
}

}  // namespace polder::zarr
