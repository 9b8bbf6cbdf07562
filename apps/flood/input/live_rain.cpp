#include "input/live_rain.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <set>
#include <utility>

#include "core/rain.hpp"
#include "core/results.hpp"
#include "input/rain_cube.hpp"
#include "input/rain_periods.hpp"
#include "input/refuse.hpp"

namespace flood {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kVersionNumbers = 1'000'000'000'000;

// Each file's size, and when it last changed, which a copy cannot set back.
using Stamp = std::map<fs::path, std::array<std::int64_t, 3>>;

// A file, or a folder and all in it.
std::set<fs::path> all_in(const fs::path& path) {
  std::set<fs::path> paths{path};
  if (fs::is_directory(path)) paths.insert(fs::recursive_directory_iterator(path), {});
  return paths;
}

Stamp stamp_of(const fs::path& store) {
  Stamp stamp;
  for (const fs::path& path : all_in(store)) {
    struct stat file {};
    if (::stat(path.c_str(), &file) != 0)
      throw fs::filesystem_error("stat", path, {errno, std::generic_category()});
    stamp[path] = {file.st_size, file.st_ctim.tv_sec, file.st_ctim.tv_nsec};
  }
  return stamp;
}

// Saves will count on it.
void sync_to_disk(const fs::path& path) {
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
  const std::error_code error(::fsync(descriptor) == 0 ? 0 : errno, std::generic_category());
  ::close(descriptor);
  if (error) throw fs::filesystem_error("cannot sync", path, error);
}

// Syncs a file or folder, and returns a digest of all in it.
std::uint64_t seal(const fs::path& copy) {
  Fingerprint digest;
  std::string bytes(1 << 20, '\0');
  for (const fs::path& path : all_in(copy)) {
    digest.add(path.lexically_relative(copy).string());
    for (std::ifstream file(path); file.read(bytes.data(), std::ssize(bytes)).gcount() > 0;) {
      digest.add(std::string_view(bytes.data(), file.gcount()));
    }
    sync_to_disk(path);
  }
  return digest.value();
}

// The parts of `old` before and after `newer`, and then that.
void lay_over(std::vector<RainGrid>& old, const RainGrid& newer) {
  std::vector<RainGrid> parts;
  for (const RainGrid& grid : old) {
    for (const auto& [from, until] : {std::pair(grid.times.front(), newer.times.front()),
                                      std::pair(newer.times.back(), grid.times.back())}) {
      if (std::max(from, grid.times.front()) >= std::min(until, grid.times.back())) continue;
      for (double& time : parts.emplace_back(grid).times) time = std::clamp(time, from, until);
    }
  }
  parts.push_back(newer);
  std::ranges::sort(parts, {}, [](const RainGrid& grid) { return grid.times.front(); });
  old = std::move(parts);
}

// Its unbroken runs of periods, without the gaps between them.
std::vector<RainGrid> runs_of(const RainGrid& grid) {
  std::vector<RainGrid> runs;
  std::vector<std::size_t> ends = grid.gaps;
  ends.push_back(grid.times.size() - 1);
  for (std::size_t first = 0; const std::size_t end : ends) {
    if (first < end) {
      for (double& time : runs.emplace_back(grid).times)
        time = std::clamp(time, grid.times[first], grid.times[end]);
    }
    first = end + 1;
  }
  return runs;
}

fs::path versions_of(const RainFile& file) {
  return (fs::path(file.raster.path) / "").parent_path().concat(".versions");
}

class LiveRain {
 public:
  LiveRain(RainFile file, Terrain terrain, const Window& cells, double start_time)
      : file_(std::move(file)),
        path_((fs::path(file_.raster.path) / "").parent_path()),
        terrain_(std::move(terrain)),
        cells_(cells),
        start_time_(start_time) {}

  Series read(double /*now*/, double duration) try {
    const Stamp stamp = stamp_of(path_);
    // Nothing in a folder tells that it is half rewritten, so it must stand for two looks.
    const bool stands = std::exchange(seen_, stamp) == stamp || stamp_.empty() || stamp.size() == 1;
    if (stands && stamp != stamp_) {
      newest_ = copy(stamp);
      stamp_ = stamp;
    }
    if (const std::pair asked(newest_, duration); asked != checked_) {
      checked_ = asked;
      refusal_.reset();
      try {
        check_wide_rain_grid(open(newest_, duration), cells_);
      } catch (const InputError& error) {
        refusal_ = error.what();
      }
    }
    if (refusal_) throw InputError(*refusal_);
    return Series::constant(newest_);
  } catch (const fs::filesystem_error& error) {
    refuse(path_.string(), "cannot copy it into {}: {}", folder().string(), error.code().message());
  }

  std::vector<RainGrid> grids(std::span<const double> versions, double duration) {
    std::vector<RainGrid> grids;
    for (const double version : versions) {
      for (const RainGrid& run : runs_of(open(version, duration))) lay_over(grids, run);
    }
    double reached = start_time_;
    const auto reach = [&](double time) {
      if (time > reached && !file_.gaps_are_dry) refuse_gap(file_, reached, time);
    };
    for (const RainGrid& grid : grids) {
      reach(grid.times.front());
      reached = grid.times.back();
    }
    reach(duration);
    return grids;
  }

 private:
  fs::path folder() const { return versions_of(file_); }

  fs::path path_of(double version) const {
    return folder() / fmt::format("{:.0f}{}", version, path_.extension().string());
  }

  double copy(const Stamp& stamp) const {
    fs::create_directories(folder());
    const fs::path draft = folder() / fmt::format(".draft-{:x}", new_draft_number());
    const auto remove = [](const fs::path* path) {
      std::error_code ignored;
      fs::remove_all(*path, ignored);
    };
    const std::unique_ptr<const fs::path, decltype(remove)> removed_at_the_end(&draft);
    fs::copy(path_, draft, fs::copy_options::recursive);
    if (stamp_of(path_) != stamp) refuse(path_.string(), "it is being written");
    const auto version = static_cast<double>(seal(draft) % kVersionNumbers);
    if (!fs::exists(path_of(version))) fs::rename(draft, path_of(version));
    sync_to_disk(folder());
    return version;
  }

  const RainGrid& open(double version, double duration) {
    const std::pair key(version, duration);
    if (const auto found = opened_.find(key); found != opened_.end()) return found->second;
    RainFile copy = file_;
    copy.raster.path = path_of(version);
    if (!fs::exists(copy.raster.path)) {
      refuse(copy.raster.path,
             "this copy of a live file is missing. All machines must share its folder, and the "
             "copies must stay while a run may be resumed or repeated.");
    }
    Fingerprint fingerprint;
    RainGrid grid = read_rain_grid(copy, terrain_, start_time_, duration, fingerprint);
    grid.cells = cells_;
    // All machines must place and time its pixels alike.
    Fingerprint part;
    part.add(copy.raster.stating(""));
    const std::uint64_t reading = fingerprint.value();
    polder::InputInParts(copy.raster.path)
        .check({{{part.value(), std::as_bytes(std::span(&reading, 1))}}});
    return opened_.emplace(key, std::move(grid)).first->second;
  }

  RainFile file_;
  fs::path path_;
  Terrain terrain_;
  Window cells_;
  double start_time_;
  std::map<std::pair<double, double>, RainGrid> opened_;  // by version and duration

  // Of the last look.
  Stamp seen_;
  Stamp stamp_;  // of the newest version
  double newest_ = -1;
  std::pair<double, double> checked_;
  std::optional<std::string> refusal_;
};

}  // namespace

std::uint64_t live_rain_reading(RainFile file, const Terrain& terrain, double from, double until) {
  const fs::path folder = versions_of(file);
  std::error_code missing;
  for (const fs::path& copy : std::set<fs::path>(fs::directory_iterator(folder, missing), {})) {
    if (copy.filename().string().starts_with('.')) continue;
    file.raster.path = copy;
    try {
      return rain_reading(file, terrain, from, until);
    } catch (const InputError&) {
      continue;  // a version is copied before it is checked
    }
  }
  refuse(folder.string(), "it has no copy of the live file that can be read");
}

Feed live_rain(const RainFile& file, const Terrain& terrain, const Window& cells,
               double start_time) {
  const auto rain = std::make_shared<LiveRain>(file, terrain, cells, start_time);
  return {.name = file.raster.as_written,
          .read = std::bind_front(&LiveRain::read, rain),
          .grids = std::bind_front(&LiveRain::grids, rain)};
}

}  // namespace flood
