#include "cli/remote/collect.hpp"

#include <gtest/gtest.h>

#include "cli/remote/file_sender.hpp"
#include "model/errors.hpp"
#include "os/files/files.hpp"

namespace polder::remote {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

class CollectTest : public testing::Test {
 protected:
  CollectTest() {
    fs::create_directories(here_);
    write(there_ / "old", "of another job", 1h);
    FileSender(order_).open_ledger();
  }
  ~CollectTest() override { fs::remove_all(top_); }

  static void write(const fs::path& path, const std::string& content, Duration age = 0s) {
    fs::create_directories(path.parent_path());
    std::ofstream(path) << content;
    fs::last_write_time(path, fs::file_time_type::clock::now() - age);
  }

  // One round of a new relay. Returns how many parts it sent.
  int collect(int lost_part = -1) {
    FileSender sender(order_);
    FileReceiver receiver(here_, "m0");
    EXPECT_TRUE(sender.begin_round(FileSender::Round::kLast));
    int parts = 0;
    while (sender.is_in_round()) {
      const auto part = sender.next();
      if (part) sender.take(parts++ == lost_part ? PartReceipt{"full"} : receiver.receive(*part));
    }
    EXPECT_EQ(sender.failure(), lost_part < 0 ? "" : "full");
    return parts;
  }

  const fs::path top_ = testing::TempDir() + "polder-collect-" + std::to_string(::getpid());
  const fs::path here_ = top_ / "here";
  const fs::path there_ = top_ / "there";
  Order order_{.scratch = top_ / "scratch", .collect = there_};
};

TEST_F(CollectTest, SendsThisRunsFinishedFilesOnce) {
  const std::string large(1'000'000, 'x');
  write(there_ / "a.zarr/.zarray", "");
  write(there_ / "large", large);
  write(there_ / ".polder-partial-1/half", "unfinished");
  EXPECT_GT(collect(), 2);
  EXPECT_EQ(read_file(here_ / "large"), large);
  EXPECT_EQ(read_file(here_ / "a.zarr/.zarray"), "");
  EXPECT_EQ(std::distance(fs::directory_iterator(here_), {}), 2);
  EXPECT_EQ(collect(), 0);
}

TEST_F(CollectTest, SendsAgainWhatGotNoReceipt) {
  write(there_ / "file", "result");
  {
    FileSender cut_off(order_);
    ASSERT_TRUE(cut_off.begin_round(FileSender::Round::kInterim));
    EXPECT_TRUE(cut_off.next());
    EXPECT_FALSE(cut_off.next());
    EXPECT_TRUE(cut_off.is_in_round());
  }
  EXPECT_EQ(collect(), 1);
}

TEST_F(CollectTest, InstallsNoFileThatLacksAPart) {
  const std::string large(1'000'000, 'x');
  write(there_ / "large", large);
  collect(1);
  EXPECT_TRUE(fs::is_empty(here_));
  collect();
  EXPECT_EQ(read_file(here_ / "large"), large);
}

TEST_F(CollectTest, RemovesPreviewsOfTheFileThatItReplaces) {
  for (const char* name : {"a.tif", "a.tif.ovr", "a.tif.aux.xml", "a.qml", "b.tif.ovr"}) {
    write(here_ / name, "old", 1h);
  }
  write(there_ / "a.tif.msk", "new", 2s);
  write(there_ / "a.tif", "new");
  collect();
  for (const char* name : {"a.tif.ovr", "a.tif.aux.xml"}) EXPECT_FALSE(fs::exists(here_ / name));
  for (const char* name : {"a.tif.msk", "a.qml", "b.tif.ovr"})
    EXPECT_TRUE(fs::exists(here_ / name));
}

TEST_F(CollectTest, KeepsThePreviewsThatTheProgramWrote) {
  write(there_ / "a.tif.aux.xml", "the program's");
  collect();
  fs::last_write_time(here_ / "a.tif.aux.xml", fs::file_time_type::clock::now() - 1h);
  write(there_ / "a.tif", "an hour later");
  collect();
  EXPECT_TRUE(fs::exists(here_ / "a.tif.aux.xml"));
}

TEST_F(CollectTest, KeepsWhatWasWrittenLast) {
  write(there_ / "file", "older", 5s);
  write(here_ / "file", "newer");
  EXPECT_EQ(collect(), 1);
  EXPECT_EQ(read_file(here_ / "file"), "newer");
}

TEST_F(CollectTest, WritesOnlyInsideTheFolder) {
  FileReceiver receiver(here_, "m0");
  EXPECT_THROW(receiver.receive({.path = "a/../../outside", .is_last = true}), Malformed);
  EXPECT_FALSE(fs::exists(top_ / "outside"));
}

}  // namespace
}  // namespace polder::remote
