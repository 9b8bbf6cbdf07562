#pragma once

#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "input/decoder.hpp"
#include "input/fingerprint.hpp"
#include "input/heights.hpp"
#include "input/mosaic.hpp"
#include "input/raster_file.hpp"
#include "input/scenario.hpp"

namespace flood {

// One band of a file that GDAL reads, turned so that north is up and east is to the right. Several
// threads may read it at once.
class Raster {
 public:
  enum class Holds { kHeights, kDepths, kRates, kNumbers };

  // Throws InputError, as reading does. It opens the file, unless it is given the band.
  Raster(RasterFile file, Holds holds, std::optional<StoredBand> band = {});

  const RasterFile& file() const { return file_; }
  const StoredBand& band() const { return band_; }
  const Heights& heights() const { return heights_; }
  Window grid() const {
    return {0, 0, band_.dataset->GetRasterYSize(), band_.dataset->GetRasterXSize()};
  }

  // The placement of a rotated raster means nothing. It is in the map's units, whatever they are.
  bool is_rotated() const;
  const Placement& placement() const { return placement_; }

  // The values of a window inside the grid, with NaN for NODATA. Heights and depths are in metres.
  std::vector<double> read(const Window& window) const;

  // The same, for a few cells that the scenario fixes. It decodes no others.
  std::vector<double> sample(const Window& window) const;

  // A value that read() gave, as the file holds it.
  double as_stored(double value) const;

  // Whether people write that for missing data, and the scenario has not said what is missing.
  bool may_be_mark(double value) const;

  // Whether only the scenario can say if a height of 0 is ground.
  bool doubts_zero() const;

  // What to run and to write so that a copy which gdalwarp made with `options` takes its place.
  std::string warp_remedy(const std::string& options) const;

  void add_to(Fingerprint& fingerprint) const;

 private:
  bool holds_lengths() const { return holds_ == Holds::kHeights || holds_ == Holds::kDepths; }
  void place();
  using Fetch = std::vector<double> (Decoder::*)(const Window&);
  std::vector<double> read(const Window& window, Fetch fetch) const;
  struct Reader;
  Reader& own_reader(const Window& stored) const;
  void move_to(Reader& reader, const Window& stored) const;
  void refuse_marks(const Plane<const double>& stored) const;
  void refuse_if_alone(const Plane<const double>& known, Index row, Index column) const;

  RasterFile file_;
  Holds holds_;
  CheckedBlocks blocks_;  // for each decoder to copy
  StoredBand band_;
  GDALRasterBand& values_;
  double scale_;
  double offset_;
  mutable Mosaic mosaic_;
  Heights heights_;
  Placement placement_;
  double cliff_ = 0;  // as stored

  // GDAL needs the file open once for each thread. Where that costs too much, they take turns.
  struct Reader {
    StoredBand band;
    Window cells;                  // of a wide VRT, those that it has
    std::optional<Mosaic> mosaic;  // and their tiles
    std::optional<Decoder> decoder;
  };
  const std::thread::id opener_ = std::this_thread::get_id();
  bool takes_turns_;
  mutable std::mutex mutex_;  // for the mosaic and this map
  mutable std::map<std::thread::id, Reader> readers_;
};

}  // namespace flood
