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
    for (std::size_t cell = 0; cell < cells_.size(); ++cell) {
      const auto value = static_cast<float>(cell + 1);
      cells_[cell] = {0, value, value, value};
    }
    const Plane<const FinalCell> plane{cells_.data(), kGrid};
    for (Index block = 0; block < results_->blocks().count(); ++block) {
      const Window window = results_->blocks().window(block);
      const PackedBlock packed =
          results_->pack({plane.at(window.top, window.left), window, plane.stride});
      sizes_.push_back(packed.sizes);
      summaries_.push_back(packed.summary);
      bodies_.push_back(packed.body);
    }
  }

  std::unique_ptr<Draft> write_backwards(std::uint64_t number) {
    auto draft = results_->open_draft(number, sizes_);
    for (Index block = std::ssize(bodies_); block-- > 0;) draft->write_block(block, bodies_[block]);
    draft->write_rest(reports_, summaries_);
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
  std::vector<FinalCell> cells_ = std::vector<FinalCell>(kGrid.size());
  std::vector<Report> reports_ = std::vector<Report>(2);
  std::vector<BlockSizes> sizes_;
  std::vector<std::string> summaries_;
  std::vector<std::string> bodies_;
};

TEST_F(ResultFiles, HoldEveryCellInItsPlace) {
  ASSERT_TRUE(write_backwards(results_->begin_draft())->publish());
  expect_every_cell("final_depth.tif");
  expect_every_cell("arrival_time.tif");
  expect_every_cell("results.zarr/final_depth");
}

// A block that claims gigabytes leaves a hole, which takes no room on the disk.
TEST_F(ResultFiles, MayBeLargerThanAPlainTiffCanBe) {
  const std::uint64_t number = results_->begin_draft();
  const BlockSizes first = sizes_[0];
  results_->open_draft(number, sizes_)->write_block(0, bodies_[0]);
  sizes_[0].parts[1] = std::numeric_limits<std::uint32_t>::max() - first.parts[1];
  const auto draft = results_->open_draft(number, sizes_);
  for (Index block = 1; block < std::ssize(bodies_); ++block)
    draft->write_block(block, bodies_[block]);
  draft->write_rest(reports_, summaries_);
  ASSERT_TRUE(draft->publish());
  EXPECT_GT(fs::file_size(folder_ / "final_depth.tif"), std::uint64_t{1} << 32);
  expect_every_cell("final_depth.tif");
}

TEST_F(ResultFiles, AreTheSameAfterAnInterruptedWriterAndASecondOne) {
  write_alone(*results_, reports_, {cells_.data(), kGrid});
  const auto first = file_hashes();
  const auto interrupted = write_backwards(results_->begin_draft());
  EXPECT_THAT(file_hashes(), testing::IsSupersetOf(first));
  const std::uint64_t number = results_->begin_draft();
  write_backwards(number);
  ASSERT_TRUE(write_backwards(number)->publish());
  EXPECT_EQ(file_hashes(), first);
}

TEST_F(ResultFiles, CannotBeHarmedByAWriterThatComesLate) {
  const std::uint64_t number = results_->begin_draft();
  const auto late = write_backwards(number);
  ASSERT_TRUE(write_backwards(number)->publish());
  const auto published = file_hashes();
  EXPECT_EQ(results_->open_draft(number, sizes_), nullptr);
  EXPECT_THROW(late->write_block(0, bodies_[0]), InputError);
  EXPECT_FALSE(late->publish());
  EXPECT_EQ(file_hashes(), published);
}

TEST_F(ResultFiles, DoNotShowBeforeTheyAreWhole) {
  const auto draft = write_backwards(results_->begin_draft());
  for (const auto& entry : fs::directory_iterator(folder_)) {
    EXPECT_THAT(entry.path().filename().string(), testing::StartsWith("."));
  }
}

}  // namespace
}  // namespace flood
