#include "output/result_files.hpp"

#include <array>
#include <cstring>
#include <utility>

#include "input/state_file.hpp"
#include "output/geotiff.hpp"
#include "output/job_mark.hpp"
#include "output/map.hpp"
#include "output/overview.hpp"
#include "output/staging.hpp"
#include "output/tables.hpp"
#include "output/zarr_store.hpp"

// A block's body has two parts for each layer, each after its size: its Zarr chunk, and then its
// TIFF tiles. The state has the same chunks, and those of its flows and its ground, which come
// last. The summary has the sizes of those tiles, and then its part of the overview.

namespace flood {
namespace {

namespace fs = std::filesystem;

std::vector<Layer> layers_of(const Problem& problem) {
  std::vector<Layer> layers{
      {"final_depth", "Depth at the end", "m", &FinalCells::depth},
      {"greatest_depth", "Greatest depth", "m", &FinalCells::greatest_depth},
      {"arrival_time", "Time at which the water arrived", "s", &FinalCells::arrival_time}};
  if (problem.hazard == Hazard::kNone) return layers;
  const bool is_rating = problem.hazard == Hazard::kRating;
  layers.push_back({"greatest_speed", "Greatest speed", "m/s", &FinalCells::greatest_speed});
  layers.push_back({"greatest_hazard",
                    is_rating ? "Greatest hazard rating" : "Greatest depth times speed",
                    is_rating ? "1" : "m2/s", &FinalCells::greatest_hazard});
  return layers;
}

// None if no state is written. A made-up forecast has no scenario that could go on from one.
std::vector<Layer> state_layers_of(const Problem& problem, Stage stage) {
  if (stage == Stage::kSoFar || problem.feeds.empty()) return {};
  std::vector<Layer> layers = layers_of(problem);
  layers.front().name = "depth";
  layers.push_back({"east_flow", "Flow through a cell's east face", "m2/s", &FinalCells::east});
  layers.push_back({"south_flow", "Flow through a cell's south face", "m2/s", &FinalCells::south});
  layers.push_back(
      {"east_velocity", "Velocity at the east face", "m/s", &FinalCells::east_velocity});
  layers.push_back(
      {"south_velocity", "Velocity at the south face", "m/s", &FinalCells::south_velocity});
  layers.push_back({kGroundLayer, "Height of the ground", "m", &FinalCells::bed});
  return layers;
}

constexpr const char* kStore = "results.zarr";
constexpr const char* kAsideFolder = "previous_forecast";
constexpr const char* kAsideMark = ".polder-skip-previous_forecast";  // for `polder run --collect`

// No two blocks share a page of a file: on NFS, a host may write back all of a page that it
// changed.
std::uint64_t to_next_page(std::uint64_t offset) {
  constexpr std::uint64_t kPageBytes = 4096;
  return (offset + kPageBytes - 1) / kPageBytes * kPageBytes;
}

std::vector<Window> tiles_of(const Window& block) {
  std::vector<Window> tiles;
  for (Index top = block.top; top < block.bottom; top += kTileSide) {
    for (Index left = block.left; left < block.right; left += kTileSide) {
      tiles.push_back({top, left, top + kTileSide, left + kTileSide});
    }
  }
  return tiles;
}

void copy_layer(const FinalCells& cells, const Layer& layer, const Scenario& scenario,
                const Plane<float>& values) {
  const float least_depth =
      layer.member == &FinalCells::arrival_time ? scenario.problem.arrival_depth : 0;
  const float datum = layer.member == &FinalCells::bed ? static_cast<float>(scenario.datum) : 0;
  const auto [top, left, bottom, right] = cells.window();
  for (Index row = top; row < bottom; ++row) {
    const float* const beds = cells.bed.at(row, left);
    const float* const peaks = cells.greatest_depth.at(row, left);
    const float* const from = (cells.*layer.member).at(row, left);
    float* const to = values.at(row, left);
    // Two loops, as the compiler makes no vectors of a sum under a condition.
    for (Index at = 0; at < right - left; ++at) to[at] = from[at] + datum;
    for (Index at = 0; at < right - left; ++at) {
      const float value = to[at];
      const bool is_wall = beds[at] == kWall;
      const bool is_unreached = peaks[at] < least_depth;
      to[at] = is_wall || is_unreached ? kNoData : value;
    }
  }
}

std::string bytes_of(std::uint32_t size) {
  return {reinterpret_cast<const char*>(&size), sizeof size};
}

std::uint32_t take_size(std::string_view& bytes) {
  std::uint32_t size = 0;
  std::memcpy(&size, bytes.data(), sizeof size);
  bytes.remove_prefix(sizeof size);
  return size;
}

std::string joined(std::span<const std::string> parts) {
  std::size_t size = 0;
  for (const std::string& part : parts) size += sizeof(std::uint32_t) + part.size();
  std::string body;
  body.reserve(size);
  for (const std::string& part : parts) body.append(bytes_of(part.size())).append(part);
  return body;
}

// What a set of results holds, and whose it is.
class Contents {
 public:
  Contents(const Scenario& scenario, Stage stage, std::optional<std::uint64_t> job)
      : scenario_(scenario), blocks_(scenario.problem.grid()), stage_(stage), job_(job) {
    if (!scenario.wants_rasters) return;
    layers_ = layers_of(scenario.problem);
    state_layers_ = state_layers_of(scenario.problem, stage);
  }

 protected:
  const Scenario& scenario_;
  Blocks blocks_;
  std::vector<Layer> layers_;
  std::vector<Layer> state_layers_;
  Stage stage_;
  std::optional<std::uint64_t> job_;
};

class DraftFiles final : public Draft, Contents {
 public:
  DraftFiles(const Contents& contents, Staging staging)
      : Contents(contents), staging_(std::move(staging)) {}

  // Writers make no folders, so none can bring back a draft that has been published.
  void begin() const override {
    staging_.create([&](const fs::path& folder) {
      for (const auto& [store, layers] :
           {std::pair(kStore, &layers_), {kStateStore, &state_layers_}}) {
        if (layers->empty()) continue;
        for (const char* axis : {"x", "y"}) prepare_folder(folder / store / axis);
        if (!scenario_.placement.crs_wkt.empty()) prepare_folder(folder / store / kCrsArray);
        for (const Layer& layer : *layers) prepare_folder(folder / store / layer.name);
      }
    });
    if (stage_ == Stage::kSoFar) {
      write_file(staging_.path().parent_path() / ".until-finished",
                 "polder run --collect removes its copy of this folder when the job finishes.\n");
    }
  }

  bool is_visible() const override { return staging_.exists(); }

  bool contribute(int writer, const std::function<void()>& write) const override {
    return staging_.contribute(writer, [&] {
      write();
      unsynced_.sync();
    });
  }

  void write_block(Index block, const BlockPlace& place, std::string_view body) const override {
    const auto take = [&] {
      const std::uint32_t size = take_size(body);
      return std::exchange(body, body.substr(size)).substr(0, size);
    };
    const auto write_chunk = [&](const char* store, const Layer& layer, std::string_view bytes) {
      unsynced_.write(
          staging_.path() / store / chunk_name(layer, blocks_.window(block), blocks_.side()),
          bytes);
    };
    for (std::size_t layer = 0; layer < layers_.size(); ++layer) {
      const std::string_view chunk = take();
      write_chunk(kStore, layers_[layer], chunk);
      if (!state_layers_.empty()) write_chunk(kStateStore, state_layers_[layer], chunk);
      unsynced_.write(tiff_path(layer), take(), place[layer]);
    }
    for (std::size_t layer = layers_.size(); layer < state_layers_.size(); ++layer)
      write_chunk(kStateStore, state_layers_[layer], take());
  }

  void write_rest(const Tables& tables, std::span<const BlockPlace> places,
                  std::span<const std::string> summaries) const override {
    const fs::path& folder = staging_.path();
    const auto write_all = [this](const fs::path& into, const StoreFiles& files) {
      for (const auto& [name, bytes] : files) unsynced_.write(into / name, bytes);
    };
    write_all(folder, table_files(scenario_, tables));
    if (!layers_.empty())
      write_all(folder / kStore, describe_results(scenario_, layers_, blocks_.side()));
    if (!state_layers_.empty()) {
      write_all(folder / kStateStore, describe_results(scenario_, state_layers_, blocks_.side(),
                                                       describe_state(scenario_, tables)));
    }
    std::vector<std::string_view> unread(summaries.begin(), summaries.end());
    for (std::size_t layer = 0; layer < layers_.size(); ++layer) {
      write_header(tiff_path(layer), scenario_, layers_[layer],
                   take_tile_places(layer, places, unread));
    }
    Overview overview(scenario_.problem.grid(), scenario_.problem.grid());
    for (Index block = 0; block < blocks_.count(); ++block) {
      overview.add(blocks_.window(block), unread[block]);
    }
    unsynced_.write(folder / "map.png", draw_map(scenario_, overview, tables));
  }

  bool publish(int writers) const override {
    clear_old_frames(staging_.path().parent_path() / "frames.zarr");
    clear_unasked(staging_.path().parent_path());
    return staging_.publish(writers);
  }

 private:
  fs::path tiff_path(std::size_t layer) const {
    return (staging_.path() / layers_[layer].name).concat(".tif");
  }

  std::vector<TilePlace> take_tile_places(std::size_t layer, std::span<const BlockPlace> blocks,
                                          std::span<std::string_view> summaries) const {
    const Index across = tiles_along(scenario_.problem.columns);
    std::vector<TilePlace> places(tiles_along(scenario_.problem.rows) * across);
    for (Index block = 0; block < blocks_.count(); ++block) {
      std::uint64_t offset = blocks[block][layer];
      for (const Window& tile : tiles_of(blocks_.window(block))) {
        const std::uint32_t size = take_size(summaries[block]);
        places[tile.top / kTileSide * across + tile.left / kTileSide] = {offset, size};
        offset += size;
      }
    }
    return places;
  }

  // An earlier forecast's files, and results so far, must not pass for these.
  void clear_unasked(const fs::path& folder) const {
    std::error_code still_written;
    fs::remove_all(folder / kSoFarFolder, still_written);
    fs::remove_all(folder / kAsideFolder, still_written);
    fs::remove(folder / kAsideMark, still_written);
    // The job may yet halt with no save, and then needs the record of its updates.
    const auto is_live = [](const Feed& feed) { return feed.is_live || feed.grids; };
    const std::optional<std::uint64_t> mark = mark_in(folder);
    if (!mark || !job_ || !is_mark_of_job(*mark, *job_) ||
        std::ranges::none_of(scenario_.problem.feeds, is_live))
      mark_folder(folder, std::nullopt);
    if (scenario_.problem.lines.empty()) fs::remove(folder / "discharges.csv");
    if (scenario_.problem.structure_count() == 0) fs::remove(folder / "structures.csv");
    if (scenario_.problem.hazard != Hazard::kNone) return;
    for (const char* name : {"greatest_speed.tif", "greatest_hazard.tif"}) {
      remove_side_files(folder / name);
      fs::remove(folder / name);
    }
  }

  // Frames are written in place, and not by every forecast.
  void clear_old_frames(const fs::path& frames) const {
    remove_side_files(frames);
    if (!fs::exists(frames / kFrameLayer)) return;
    if (scenario_.problem.frame_every > 0) {
      for (const char* name : {"pam", kFrameLayer}) remove_side_files(frames / name);
      for (const auto& [name, bytes] : gdal_notes_of_frames(scenario_.placement)) {
        fs::remove(frames / name);
        write_file(frames / name, bytes);
      }
    } else {
      fs::remove_all(frames);
    }
  }

  Staging staging_;
  mutable UnsyncedFiles unsynced_;
};

class ResultFiles final : public Results, public Contents {
 public:
  ResultFiles(const Contents& contents, fs::path folder)
      : Contents(contents), folder_(std::move(folder)) {}

  const Blocks& blocks() const override { return blocks_; }

  PackedBlock pack(const FinalCells& cells) const override {
    const Window& block = cells.window();
    const Window square{block.top, block.left, block.top + blocks_.side(),
                        block.left + blocks_.side()};
    std::vector<float> values(square.size(), kNoData);
    const Plane<float> plane{values.data(), square};
    PackedBlock packed;
    std::vector<std::string> parts;
    for (std::size_t layer = 0; layer < layers_.size(); ++layer) {
      copy_layer(cells, layers_[layer], scenario_, plane);
      parts.push_back(pack_chunk(values));
      std::string& tiles = parts.emplace_back();
      for (const Window& tile : tiles_of(block)) {
        const std::string bytes = pack_tile({plane.at(tile.top, tile.left), tile, plane.stride});
        packed.summary += bytes_of(bytes.size());
        tiles += bytes;
      }
      packed.sizes[layer] = tiles.size();
    }
    for (std::size_t layer = layers_.size(); layer < state_layers_.size(); ++layer) {
      copy_layer(cells, state_layers_[layer], scenario_, plane);
      parts.push_back(pack_chunk(values));
    }
    packed.body = joined(parts);
    Overview overview(scenario_.problem.grid(), block);
    overview.add(cells);
    packed.summary += overview.bytes();
    return packed;
  }

  std::vector<BlockPlace> place(std::span<const BlockSizes> sizes) const override {
    std::vector<BlockPlace> places(sizes.size());
    for (std::size_t layer = 0; layer < layers_.size(); ++layer) {
      std::uint64_t end = header_room(scenario_);
      for (std::size_t block = 0; block < sizes.size(); ++block) {
        places[block][layer] = to_next_page(end);
        end = places[block][layer] + sizes[block][layer];
      }
    }
    return places;
  }

  std::unique_ptr<Draft> draft(std::uint64_t number) const override {
    return std::make_unique<DraftFiles>(*this, Staging(folder_, number));
  }

 private:
  fs::path folder_;
};

std::vector<std::string> result_names(const Scenario& scenario) {
  // The map goes last, so it tells of a finished forecast even after a crash in between.
  std::vector<std::string> names{kForcingTable,    "gauges.csv", "balance.csv", "discharges.csv",
                                 "structures.csv", kStore,       kStateStore};
  for (const Layer& layer : layers_of({.hazard = Hazard::kProduct}))
    names.push_back(layer.name + std::string(".tif"));
  if (scenario.problem.frame_every <= 0) names.emplace_back("frames.zarr");
  names.emplace_back("map.png");
  return names;
}

std::optional<fs::path> input_at(const Scenario& scenario, const fs::path& result) {
  std::error_code missing;
  for (const fs::path& file : scenario.files) {
    if (fs::equivalent(file, result, missing) ||
        fs::equivalent(file.parent_path(), result, missing))
      return file;
  }
  return std::nullopt;
}

}  // namespace

void refuse_to_replace_inputs(const Scenario& scenario, const fs::path& folder) {
  for (const std::string& name : result_names(scenario)) {
    if (const auto input = input_at(scenario, folder / name)) refuse_to_replace(*input);
  }
}

void set_results_aside(const Scenario& scenario, const fs::path& folder) {
  const std::vector<std::string> names = result_names(scenario);
  const bool is_finished = fs::exists(folder / names.back());
  if (is_finished) {
    write_file(folder / kAsideMark, "");
    fs::create_directories(folder / kAsideFolder);
  }
  for (const std::string& name : names) {
    if (!fs::exists(folder / name) || input_at(scenario, folder / name)) continue;
    remove_side_files(folder / name);
    fs::remove_all(is_finished ? folder / kAsideFolder / name : folder / name);
    if (is_finished) fs::rename(folder / name, folder / kAsideFolder / name);
  }
}

std::unique_ptr<Results> open_result_files(const Scenario& scenario, const fs::path& folder,
                                           Stage stage, std::optional<std::uint64_t> job) {
  return std::make_unique<ResultFiles>(Contents(scenario, stage, job), folder);
}

}  // namespace flood
