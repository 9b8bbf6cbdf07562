#include "polder/zarr.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>
#include <nlohmann/json.hpp>

namespace polder {
namespace {

struct Pair {
  float real;
  std::int32_t whole;
};

// As when a forecast is lengthened, after its last run has shown frames beyond the save.
TEST(Zarr, AMosaicHidesLaterFramesFromAllItsDescriptionsBeforeItOverwritesOne) {
  using Json = nlohmann::json;
  const std::filesystem::path store = testing::TempDir() + "axis" + std::to_string(::getpid());
  const auto describe = [](Index frame, const std::string& zarray) {
    const Json time{{"shape", {frame + 1}}};
    const Json all{{"metadata", {{"a/.zarray", Json::parse(zarray)}, {"time/.zarray", time}}}};
    return zarr::Mosaic::Files{{"a/.zarray", zarray},
                               {"a/.zattrs", R"({"_ARRAY_DIMENSIONS": ["time", "y", "x"]})"},
                               {"time/.zarray", time.dump()},
                               {".zmetadata", all.dump()}};
  };
  const auto frames_in = [&](const char* name, const char* array) {
    return Json::parse(std::ifstream(store / name)).at(Json::json_pointer(array) / "shape" / 0);
  };
  const auto expect_frames = [&](Index count) {
    EXPECT_EQ(frames_in("a/.zarray", ""), count);
    EXPECT_EQ(frames_in("time/.zarray", ""), count);
    EXPECT_EQ(frames_in(".zmetadata", "/metadata/a~1.zarray"), count);
    EXPECT_EQ(frames_in(".zmetadata", "/metadata/time~1.zarray"), count);
  };
  Job job;
  const zarr::Mosaic mosaic(job, {2, 2}, std::vector{Box<2>{{0, 0}, {2, 2}}}, store / "a");
  for (int frame = 0; frame < 2; ++frame) mosaic.write([](auto&, auto) {}, describe);
  const Json later = Json::parse(R"({"shape": [5, 2, 2]})");
  for (const auto& [name, bytes] : describe(4, later.dump())) std::ofstream(store / name) << bytes;
  std::ofstream(store / "a/.progress") << "9 0 0";  // of an earlier run
  expect_frames(5);
  mosaic.write([&](auto&, auto) { expect_frames(2); }, describe);
  expect_frames(3);
  job.finish();
  std::filesystem::remove_all(store);
}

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
