#include "output/result_files.hpp"

#include <gmock/gmock.h>

#include <fstream>
#include <map>
#include <numeric>
#include <sstream>

#include "input/raster.hpp"
#include "scratch_folder.hpp"

namespace flood {
namespace {

namespace fs = std::filesystem;

// Wider than one Zarr chunk and taller than one strip, and a multiple of neither.
constexpr Index kRows = 300;
constexpr Index kColumns = 4100;

class ResultFiles : public ScratchFolder {
 protected:
  ResultFiles() { std::iota(values_.begin(), values_.end(), 0.0F); }

  std::unique_ptr<Results> write_all_but_finish(Index band_rows) {
    auto results = open_result_files(scenario_, folder_);
    results->write_reports(std::vector<Report>(2));
    for (Index top = 0; top < kRows; top += band_rows) {
      const Window window{top, 0, std::min(top + band_rows, kRows), kColumns};
      const auto band = std::span(values_).subspan(top * kColumns, window.size());
      results->write_band({window, band, band, band, band});
    }
    return results;
  }

  std::map<fs::path, std::size_t> file_hashes() const {
    std::map<fs::path, std::size_t> hashes;
    for (const auto& entry : fs::recursive_directory_iterator(folder_)) {
      if (!entry.is_regular_file()) continue;
      const auto bytes = (std::ostringstream() << std::ifstream(entry.path()).rdbuf()).str();
      hashes[entry.path()] = std::hash<std::string>()(bytes);
    }
    return hashes;
  }

  Scenario scenario_ =
      Scenario::unplaced({.rows = kRows, .columns = kColumns, .duration = 1}, "test");
  std::vector<float> values_ = std::vector<float>(kRows * kColumns);
};

TEST_F(ResultFiles, HoldEveryCellInItsPlace) {
  write_all_but_finish(37)->finish();
  const std::vector<double> expected(values_.begin(), values_.end());
  for (const char* name : {"final_depth.tif", "results.zarr/final_depth"}) {
    const Raster raster({folder_ / name}, Raster::Holds::kNumbers);
    EXPECT_TRUE(raster.read(raster.grid()) == expected) << name;
  }
}

TEST_F(ResultFiles, AreTheSameAfterAnInterruptedWriterAndASecondOne) {
  write_all_but_finish(kRows)->finish();
  const auto first = file_hashes();
  const auto interrupted = write_all_but_finish(100);
  EXPECT_THAT(file_hashes(), testing::IsSupersetOf(first));
  write_all_but_finish(7)->finish();
  EXPECT_EQ(file_hashes(), first);
}

TEST_F(ResultFiles, DoNotShowBeforeTheyAreWhole) {
  const auto results = write_all_but_finish(kRows);
  for (const auto& entry : fs::directory_iterator(folder_)) {
    EXPECT_THAT(entry.path().filename().string(), testing::StartsWith("."));
  }
}

}  // namespace
}  // namespace flood
