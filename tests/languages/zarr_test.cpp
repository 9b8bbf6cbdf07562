#include "polder/zarr.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

namespace polder {
namespace {

struct Pair {
  float real;
  std::int32_t whole;
};

TEST(Zarr, ReadsBackStructsFromATileOfSeveralChunks) {
  const std::filesystem::path store = testing::TempDir() + "zarr" + std::to_string(::getpid());
  const Box<2> bounds{{-3, 10}, {1500, 1011}};
  Job job;
  const auto written = job.array<Pair>("written", Layout<2>{bounds});
  const auto read = job.array<Pair>("read", {bounds.extent(0), bounds.extent(1)});
  for (auto& step : job.once()) {
    step.put(written, {-3, 10}, {0.5, 1});
    step.put(written, {1499, 1010}, {1.5, 2});
  }
  const std::filesystem::path left_by_a_crash = store / "written" / ".draft-of-0";
  create_directories(left_by_a_crash);
  std::ofstream(left_by_a_crash / "half") << "of a chunk";
  zarr::Output(job, written, store, {"y", "x"}).write();
  EXPECT_FALSE(exists(left_by_a_crash));
  EXPECT_TRUE(exists(store / "written" / "1.0"));
  zarr::read(job, read, store / "written");
  EXPECT_EQ(job.get(read, {0, 0}).real, 0.5);
  EXPECT_EQ(job.get(read, {1502, 1000}).whole, 2);
  remove_all(store);
}

TEST(Zarr, AMosaicRefusesATileBeyondItsRaster) {
  const auto declare = [] {
    Job job;
    zarr::Mosaic(job, {4, 4}, {Box<2>{{-1, 0}, {4, 4}}}, "unused");
  };
  EXPECT_THROW(declare(), std::runtime_error);
}

}  // namespace
}  // namespace polder
