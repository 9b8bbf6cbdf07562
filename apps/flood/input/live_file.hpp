#pragma once

#include <chrono>
#include <filesystem>
#include <functional>

#include "core/series.hpp"
#include "input/fingerprint.hpp"
#include "input/raster_file.hpp"

namespace flood {

// Grids that another program may replace while the run goes on. They are too large to send to all
// machines. So each version is copied into a folder beside the file, and a feed's one value is the
// copy's number. The calls throw InputError.
class LiveFile {
 public:
  // Each file's size, and when it last changed, which a copy cannot set back.
  using Stamp = std::map<std::filesystem::path, std::array<std::int64_t, 3>>;

  explicit LiveFile(RasterFile file, double start_time = 0,
                    std::chrono::milliseconds least_standing = std::chrono::seconds(1));

  // As Feed::read. `check` is asked once for each version and duration.
  Series read(double now, double duration, const std::function<void(double version)>& check);

  RasterFile copy_of(double version) const;
  std::filesystem::path folder() const { return std::filesystem::path(path_).concat(".versions"); }

  // Calls `read` with one copy after another, until it throws no InputError. False if none passes.
  bool read_any_copy(const std::function<void(const RasterFile&)>& read) const;

  // All machines must place and time a copy's pixels alike.
  static void agree_on(const RasterFile& copy, const Fingerprint& reading);

 private:
  struct Sighting {
    Stamp stamp;
    double look = 0;  // the run's time
    std::chrono::steady_clock::time_point when;
  };

  bool has_stood(const Stamp& stamp, double now);
  std::filesystem::path path_of(double version) const;
  double copy(const Stamp& stamp) const;

  RasterFile file_;
  std::filesystem::path path_;
  double start_time_;
  std::chrono::milliseconds least_standing_;

  Sighting first_;  // of what the last read saw
  Stamp stamp_;     // of the newest version
  double newest_ = -1;
  std::pair<double, double> checked_;
  std::optional<std::string> refusal_;
};

// For a job of 0.4.0, by one of the copies that it has made. `read` takes a file and a fingerprint.
template <class File>
void note_live_misreadings(File file, Fingerprint& fingerprint, const auto& read) {
  if (!fingerprint.is_of_0_4()) return;
  LiveFile(file.raster).read_any_copy([&](const RasterFile& copy) {
    file.raster = copy;
    Fingerprint of_copy;
    read(file, of_copy);
    fingerprint.note_misreadings(of_copy);
  });
}

}  // namespace flood
