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

// Several blocks each way, and a multiple of none.
constexpr Window kGrid{0, 0, 300, 700};

class ResultFiles : public ScratchFolder {
 protected:
  void SetUp() override {
    ScratchFolder::SetUp();
    results_ = open_result_files(scenario_, folder_);
    std::iota(values_.begin(), values_.end(), 1);
    for (const auto plane : FinalCells::kPlanes) cells_.*plane = {values_.data(), kGrid};
    for (Index block = 0; block < results_->blocks().count(); ++block) {
      const PackedBlock packed = results_->pack(cells_.part(results_->blocks().window(block)));
      sizes_.push_back(packed.sizes);
      summaries_.push_back(packed.summary);
      bodies_.push_back(packed.body);
    }
    places_ = results_->place(sizes_);
  }

  // The first of two writers has the first block, and the second has all else.
  bool write_first(const Draft& draft) const {
    return draft.contribute(0, [&] { draft.write_block(0, places_[0], bodies_[0]); });
  }
  bool write_second(const Draft& draft) const {
    return draft.contribute(1, [&] {
      for (Index block = std::ssize(bodies_) - 1; block > 0; --block)
        draft.write_block(block, places_[block], bodies_[block]);
      draft.write_rest(tables_, places_, summaries_);
    });
  }

  std::unique_ptr<Draft> whole_draft(std::uint64_t number) const {
    auto draft = results_->draft(number);
    draft->begin();
    EXPECT_TRUE(write_second(*draft) && write_first(*draft));
    return draft;
  }

  void expect_every_cell(const char* name) const {
    std::vector<double> expected(kGrid.size());
    std::iota(expected.begin(), expected.end(), 1);
    const Raster raster({folder_ / name}, Raster::Holds::kNumbers);
    EXPECT_TRUE(raster.read(raster.grid()) == expected) << name;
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
      Scenario::unplaced({.rows = kGrid.rows(), .columns = kGrid.columns(), .duration = 1}, "test");
  std::unique_ptr<Results> results_;
  std::vector<float> values_ = std::vector<float>(kGrid.size());
  FinalCells cells_;
  Tables tables_{1, std::vector<Report>(2)};
  std::vector<BlockSizes> sizes_;
  std::vector<BlockPlace> places_;
  std::vector<std::string> summaries_;
  std::vector<std::string> bodies_;
};

TEST_F(ResultFiles, HoldEveryCellInItsPlace) {
  ASSERT_TRUE(whole_draft(1)->publish(2));
  expect_every_cell("final_depth.tif");
  expect_every_cell("arrival_time.tif");
  expect_every_cell("results.zarr/final_depth");
}

// A block that claims gigabytes leaves a hole, which takes no room on the disk.
TEST_F(ResultFiles, MayBeLargerThanAPlainTiffCanBe) {
  const auto draft = results_->draft(1);
  draft->begin();
  write_first(*draft);
  sizes_[0][0] = std::numeric_limits<std::uint32_t>::max() - sizes_[0][0];
  places_ = results_->place(sizes_);
  write_second(*draft);
  ASSERT_TRUE(draft->publish(2));
  EXPECT_GT(fs::file_size(folder_ / "final_depth.tif"), std::uint64_t{1} << 32);
  expect_every_cell("final_depth.tif");
}

TEST_F(ResultFiles, AreTheSameAfterAnInterruptedWriterAndASecondOne) {
  write_alone(*results_, tables_, cells_);
  const auto first = file_hashes();
  whole_draft(1);
  EXPECT_THAT(file_hashes(), testing::IsSupersetOf(first));
  whole_draft(2);
  ASSERT_TRUE(whole_draft(2)->publish(2));
  EXPECT_EQ(file_hashes(), first);
}

TEST_F(ResultFiles, CannotBeHarmedByAReplayOfOneWriter) {
  const auto draft = whole_draft(1);
  ASSERT_TRUE(draft->publish(2));
  const auto published = file_hashes();
  EXPECT_FALSE(write_first(*draft));
  EXPECT_FALSE(draft->publish(2));
  draft->begin();
  EXPECT_TRUE(write_second(*draft));
  EXPECT_FALSE(draft->publish(2));
  EXPECT_EQ(file_hashes(), published);
}

TEST_F(ResultFiles, DoNotCountAWriterWhoseDraftWasReplacedMeanwhile) {
  const auto draft = whole_draft(1);
  EXPECT_FALSE(draft->contribute(0, [&] {
    draft->write_block(0, places_[0], bodies_[0]);
    ASSERT_TRUE(draft->publish(2));
    draft->begin();
    write_second(*draft);
  }));
  EXPECT_FALSE(draft->publish(2));
  expect_every_cell("final_depth.tif");
}

TEST_F(ResultFiles, DoNotShowBeforeTheyAreWhole) {
  whole_draft(1);
  for (const auto& entry : fs::directory_iterator(folder_)) {
    EXPECT_THAT(entry.path().filename().string(), testing::StartsWith("."));
  }
}

}  // namespace
}  // namespace flood
