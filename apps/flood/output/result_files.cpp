#include "output/result_files.hpp"

#include <sys/stat.h>
#include <array>

#include <cstring>
#include <set>
#include <utility>

#include "input/state_file.hpp"
#include "output/geotiff.hpp"
#include "output/job_mark.hpp"
#include "output/layers.hpp"
#include "output/map.hpp"
#include "output/netcdf_file.hpp"
#include "output/netcdf_frames.hpp"
#include "output/normal_water.hpp"
#include "output/overview.hpp"
#include "output/staging.hpp"
#include "output/tables.hpp"
#include "output/zarr_store.hpp"

// A block's body has parts, each after its size: a Zarr chunk for each layer of either store, and
// then its tiles for each file that all blocks share. The summary has the sizes of those tiles, and
// then its part of the overview.

namespace flood {
namespace {

namespace fs = std::filesystem;

constexpr const char* kNetcdfResults = "results.nc";
constexpr const char* kNetcdfFrames = "frames.nc";
constexpr const char* kStore = "results.zarr";
constexpr const char* kFrameStore = "frames.zarr";
constexpr const char* kAsideFolder = "previous_forecast";
constexpr const char* kAsideMark = ".polder-skip-previous_forecast";  // for `polder run --collect`

// No two blocks share a page of a file: on NFS, a host may write back all of a page that it
// changed.
std::uint64_t to_next_page(std::uint64_t offset) {
  constexpr std::uint64_t kPageBytes = 4096;
  return (offset + kPageBytes - 1) / kPageBytes * kPageBytes;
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

// The rasters that any forecast may have left there. A netCDF file is one only if the model wrote
// it, since users make their own from the stores.
std::vector<std::string> raster_names(const fs::path& folder) {
  std::vector<std::string> names;
  for (const Layer& layer : all_layers()) names.push_back(layer.name + ".tif");
  for (const char* name : {kNetcdfResults, kNetcdfFrames}) {
    if (is_netcdf_of_a_forecast(folder / name)) names.emplace_back(name);
  }
  return names;
}

// What a set of results holds, and whose it is.
class Contents {
 public:
  Contents(const Scenario& scenario, Stage stage, std::optional<std::uint64_t> job)
      : scenario_(scenario), blocks_(scenario.problem.grid()), stage_(stage), job_(job) {
    if (!scenario.wants_rasters) return;
    layers_ = layers_of(scenario.problem);
    // A made-up forecast has no scenario that could go on from a state.
    if (stage == Stage::kFinal && !scenario.problem.feeds.empty())
      state_layers_ = state_layers_of(scenario.problem);
    if (scenario.wants_netcdf) netcdf_.emplace(scenario, layers_);
    packed_layers_ = layers_;
    for (const Layer& layer : state_layers_) {
      if (chunk_of(layer) == packed_layers_.size()) packed_layers_.push_back(layer);
    }
  }

 protected:
  // Its place among the parts of a body.
  std::size_t chunk_of(const Layer& layer) const {
    const auto is_alike = [&](const Layer& other) {
      return other.member == layer.member && other.kind == layer.kind;
    };
    return std::ranges::find_if(packed_layers_, is_alike) - packed_layers_.begin();
  }

  // A GeoTIFF for each layer, and then any netCDF file, which has all layers.
  std::size_t shared_files() const { return layers_.size() + (netcdf_ ? 1 : 0); }

  const Scenario& scenario_;
  Blocks blocks_;
  std::vector<Layer> layers_;
  std::vector<Layer> state_layers_;
  std::vector<Layer> packed_layers_;  // those of both, each once
  std::optional<NetcdfFile> netcdf_;
  Stage stage_;
  std::optional<std::uint64_t> job_;
};

class DraftFiles final : public Draft, Contents {
 public:
  DraftFiles(const Contents& contents, Staging staging)
      : Contents(contents), staging_(std::move(staging)) {}

  // Writers never make the draft's folder, so none can bring back one that has been published.
  void begin() const override {
    staging_.create([&](const fs::path& folder) {
      for (const auto& [store, layers] : stores()) {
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
    std::vector<std::string_view> parts;
    while (!body.empty()) {
      const std::uint32_t size = take_size(body);
      parts.push_back(std::exchange(body, body.substr(size)).substr(0, size));
    }
    for (const auto& [store, layers] : stores()) {
      for (const Layer& layer : *layers) {
        unsynced_.write(
            staging_.path() / store / chunk_name(layer, blocks_.window(block), blocks_.side()),
            parts[chunk_of(layer)]);
      }
    }
    for (std::size_t file = 0; file < shared_files(); ++file)
      unsynced_.write(shared_path(file), parts[packed_layers_.size() + file], place[file]);
  }

  void write_in_frames(const std::string& name, std::string_view bytes) const override {
    fs::path path = staging_.path();
    for (const fs::path& part : kFrameStore / fs::path(name)) {
      std::error_code the_write_will_say;
      if (path != staging_.path()) fs::create_directory(path, the_write_will_say);
      path /= part;
    }
    unsynced_.write(path, bytes);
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
      const StateTexts texts = describe_state(scenario_, tables);
      write_all(folder / kStateStore, texts.files);
      write_all(folder / kStateStore,
                describe_results(scenario_, state_layers_, blocks_.side(), texts.attributes));
    }
    std::vector<std::string_view> unread(summaries.begin(), summaries.end());
    for (std::size_t layer = 0; layer < layers_.size(); ++layer) {
      write_header(shared_path(layer), scenario_, layers_[layer],
                   take_tile_places(layer, 1, places, unread));
    }
    if (const std::size_t file = layers_.size(); netcdf_) {
      netcdf_->write_header(shared_path(file),
                            take_tile_places(file, layers_.size(), places, unread), tables.time);
    }
    if (has_netcdf_frames()) {
      const fs::path home = fs::exists(folder / kFrameStore) ? folder : folder.parent_path();
      write_netcdf_frames(scenario_, home / kFrameStore, folder / kNetcdfFrames);
    }
    Overview overview = Overview::for_parts(scenario_.problem.grid(), unread.front());
    for (Index block = 0; block < blocks_.count(); ++block) {
      overview.add(blocks_.window(block), unread[block]);
    }
    unsynced_.write(folder / "map.png", draw_map(scenario_, overview, tables));
  }

  bool publish(int writers) const override {
    clear_old_frames(staging_.path().parent_path() / kFrameStore);
    clear_unasked(staging_.path().parent_path());
    return staging_.publish(writers);
  }

  void discard() const override { staging_.discard(); }

 private:
  std::array<std::pair<const char*, const std::vector<Layer>*>, 2> stores() const {
    return {{{kStore, &layers_}, {kStateStore, &state_layers_}}};
  }

  bool has_netcdf_frames() const {
    return scenario_.wants_netcdf && stage_ == Stage::kFinal && scenario_.problem.frame_every > 0;
  }

  fs::path shared_path(std::size_t file) const {
    return staging_.path() / (file < layers_.size() ? layers_[file].name + ".tif" : kNetcdfResults);
  }

  std::vector<TilePlace> take_tile_places(std::size_t file, std::size_t layers,
                                          std::span<const BlockPlace> blocks,
                                          std::span<std::string_view> summaries) const {
    const Window grid = scenario_.problem.grid();
    std::vector<TilePlace> places(layers * tile_count(grid));
    for (Index block = 0; block < blocks_.count(); ++block) {
      std::uint64_t offset = blocks[block][file];
      for (std::size_t layer = 0; layer < layers; ++layer) {
        for (const Window& tile : squares_of(blocks_.window(block))) {
          const std::uint32_t size = take_size(summaries[block]);
          places[layer * tile_count(grid) + tile_number(tile, grid)] = {offset, size};
          offset += size;
        }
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
    const auto is_live = [](const Feed& feed) { return feed.is_live || feed.has_versions(); };
    const std::optional<std::uint64_t> mark = mark_in(folder);
    if (!mark || !job_ || !is_mark_of_job(*mark, *job_) ||
        std::ranges::none_of(scenario_.problem.feeds, is_live))
      mark_folder(folder, std::nullopt);
    if (scenario_.warning_levels.empty()) fs::remove(folder / "warnings.csv");
    if (scenario_.problem.lines.empty()) fs::remove(folder / "discharges.csv");
    if (scenario_.problem.structure_count() == 0) fs::remove(folder / "structures.csv");
    std::vector<std::string> unasked = raster_names(folder);
    for (const Layer& layer : layers_of(scenario_.problem))
      std::erase(unasked, layer.name + ".tif");
    if (netcdf_) std::erase(unasked, kNetcdfResults);
    if (has_netcdf_frames()) std::erase(unasked, kNetcdfFrames);
    for (const std::string& name : unasked) {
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

  bool reads(FinalCells::Values FinalCells::*plane) const override {
    constexpr std::array kOfMap{&FinalCells::bed, &FinalCells::greatest_depth,
                                &FinalCells::arrival_time};
    return std::ranges::count(kOfMap, plane) > 0 ||
           (plane == &FinalCells::breached_bed && !packed_layers_.empty()) ||
           std::ranges::count(packed_layers_, plane, &Layer::member) > 0;
  }

  PackedBlock pack(const FinalCells& cells) const override {
    const Window& block = cells.window();
    const Window square{block.top, block.left, block.top + blocks_.side(),
                        block.left + blocks_.side()};
    std::vector<float> values(packed_layers_.empty() ? 0 : square.size(), kNoData);
    const Plane<float> plane{values.data(), square};
    PackedBlock packed;
    std::vector<std::string> parts(packed_layers_.size() + shared_files());
    std::vector<std::string> sizes(shared_files());
    const auto add_tile = [&](std::size_t file, const std::string& bytes) {
      sizes[file] += bytes_of(bytes.size());
      packed.sizes[file] = (parts[packed_layers_.size() + file] += bytes).size();
    };
    for (std::size_t layer = 0; layer < packed_layers_.size(); ++layer) {
      copy_layer(cells, packed_layers_[layer], scenario_, plane);
      parts[layer] = pack_chunk(values);
      if (layer >= layers_.size()) continue;
      for (const Window& tile : squares_of(block)) {
        add_tile(layer, pack_tile(plane.part(tile)));
        if (netcdf_) add_tile(layers_.size(), netcdf_->pack_tile(plane.part(tile)));
      }
    }
    packed.body = joined(parts);
    for (const std::string& of_file : sizes) packed.summary += of_file;
    Overview overview(scenario_.problem.grid(), block);
    overview.add(cells.bed, cells.greatest_depth, normal_water_in(scenario_, cells),
                 kLeastShownDepth, kLeastShownDepth);
    packed.summary += overview.bytes();
    return packed;
  }

  std::vector<BlockPlace> place(std::span<const BlockSizes> sizes) const override {
    std::vector<BlockPlace> places(sizes.size());
    for (std::size_t file = 0; file < shared_files(); ++file) {
      std::uint64_t end = file < layers_.size() ? header_room(scenario_) : netcdf_->header_room();
      for (std::size_t block = 0; block < sizes.size(); ++block) {
        places[block][file] = to_next_page(end);
        end = places[block][file] + sizes[block][file];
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

std::vector<std::string> result_names(const Scenario& scenario, const fs::path& folder) {
  // The map goes last, so it tells of a finished forecast even after a crash in between.
  std::vector<std::string> names{kForcingTable,    "gauges.csv",   "balance.csv", "discharges.csv",
                                 "structures.csv", "warnings.csv", kStore,        kStateStore};
  std::ranges::copy(raster_names(folder), std::back_inserter(names));
  if (scenario.wants_netcdf) names.insert(names.end(), {kNetcdfResults, kNetcdfFrames});
  if (scenario.problem.frame_every <= 0) names.emplace_back(kFrameStore);
  names.emplace_back("map.png");
  return names;
}

// Each is looked at once, since under `polder run` a look is a question to the agent.
class Inputs {
 public:
  explicit Inputs(const Scenario& scenario) {
    std::set<fs::path> seen;
    for (const fs::path& file : scenario.files) {
      for (const fs::path& path : {file, file.parent_path()}) {
        if (!seen.insert(path).second) continue;
        if (const auto identity = identity_of(path)) files_.emplace(*identity, file);
      }
    }
  }

  // One that is that file, or lies in that folder.
  std::optional<fs::path> at(const fs::path& result) const {
    const auto identity = identity_of(result);
    if (!identity || !files_.contains(*identity)) return std::nullopt;
    return files_.at(*identity);
  }

 private:
  using Identity = std::pair<dev_t, ino_t>;

  static std::optional<Identity> identity_of(const fs::path& path) {
    struct stat status {};
    if (::stat(path.c_str(), &status) != 0) return std::nullopt;
    return Identity{status.st_dev, status.st_ino};
  }

  std::map<Identity, fs::path> files_;
};

}  // namespace

void refuse_to_replace_inputs(const Scenario& scenario, const fs::path& folder) {
  const Inputs inputs(scenario);
  for (const std::string& name : result_names(scenario, folder)) {
    if (const auto input = inputs.at(folder / name)) refuse_to_replace(*input);
  }
}

void set_results_aside(const Scenario& scenario, const fs::path& folder) {
  const Inputs inputs(scenario);
  const std::vector<std::string> names = result_names(scenario, folder);
  const bool is_finished = fs::exists(folder / names.back());
  if (is_finished) {
    write_file(folder / kAsideMark, "");
    fs::create_directories(folder / kAsideFolder);
  }
  for (const std::string& name : names) {
    if (!fs::exists(folder / name) || inputs.at(folder / name)) continue;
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
