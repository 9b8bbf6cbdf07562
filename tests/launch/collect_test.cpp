#include "cli/remote/collect.hpp"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/mman.h>

#include <fstream>
#include <thread>

#include "cli/remote/file_sender.hpp"
#include "model/errors.hpp"
#include "os/files/files.hpp"

namespace polder::remote {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
namespace fs = std::filesystem;

struct CutOff {};

// Makes root another user for a while, who may write in the folder and in its `scratch`.
class OrdinaryUser {
 public:
  OrdinaryUser(const fs::path& folder, uid_t id) {
    for (const fs::path& path : {folder, folder / "scratch"}) fs::permissions(path, fs::perms::all);
    if (before_ == 0) checked(::seteuid(id), "seteuid");
  }
  ~OrdinaryUser() { std::ignore = ::seteuid(before_); }

 private:
  uid_t before_ = ::geteuid();
};

// A host with its folder `there_`, on which job 1 has begun.
class CollectTest : public testing::Test {
 protected:
  CollectTest() {
    fs::create_directories(here_);
    write(there_ / "old", "of another job", 1h);
    begin_run(1);
  }
  ~CollectTest() override { fs::remove_all(top_); }

  static void write(const fs::path& path, const std::string& content, Duration age = 0s) {
    fs::create_directories(path.parent_path());
    std::ofstream(path) << content;
    if (age != 0s) fs::last_write_time(path, fs::file_time_type::clock::now() - age);
  }
  static void let_clocks_tick() { std::this_thread::sleep_for(30ms); }
  static void copy_with_times(const fs::path& from, const fs::path& to) {
    std::ofstream(to) << read_file(from);
    fs::last_write_time(to, fs::last_write_time(from));
  }

  std::string begin_run(std::uint64_t job) {
    let_clocks_tick();
    job_ = JobId{job};
    order_.run += '+';
    std::string ledger = FileLedger(order_).open();
    let_clocks_tick();
    return ledger;
  }

  // One round of a new relay. Returns how many parts it sent.
  int collect(bool is_last = true) {
    const int parts = try_to_collect(is_last);
    EXPECT_EQ(failure_, "");
    return parts;
  }

  int try_to_collect(bool is_last = true) {
    FileReceiver receiver({.name = "m0", .collect = here_, .marker = order_.marker},
                          top_ / "litter");
    std::deque<PartReceipt> receipts;
    int parts = 0;
    const auto send = [&](const FilePart& part) {
      const std::optional<PartReceipt> instead = on_part_(parts++);
      receipts.push_back(instead ? *instead : receiver.receive(part));
    };
    const auto ask = [&](const Inventory& list) { receipts.push_back(receiver.receive(list)); };
    const auto receive = [&](Duration) {
      if (std::exchange(loses_receipt_, false)) throw CutOff();
      PartReceipt receipt = receipts.at(0);
      receipts.pop_front();
      return receipt;
    };
    failure_ = FileSender(order_, {send, receive, ask}).run_round(job_, is_last);
    on_part_ = kPassOn;
    return parts;
  }

  std::vector<std::string> collected() const {
    std::vector<std::string> names;
    for (const ListedFile& file : list_files(here_, {}).files) names.push_back(file.name);
    std::ranges::sort(names);
    return names;
  }

  static constexpr auto kPassOn = [](int) { return std::optional<PartReceipt>(); };
  const std::string large_ = std::string(1'000'000, 'x');
  const fs::path top_ = testing::TempDir() + "polder-collect-" + std::to_string(::getpid());
  const fs::path here_ = top_ / "here";
  const fs::path there_ = top_ / "there";
  Order order_{
      .name = "m0", .scratch = top_ / "scratch", .collect = there_, .marker = ".polder-collect-1"};
  JobId job_{};
  std::function<std::optional<PartReceipt>(int)> on_part_ = kPassOn;
  bool loses_receipt_ = false;
  std::string failure_;
};

TEST_F(CollectTest, SendsThisRunsFinishedFilesOnce) {
  write(there_ / "a.zarr/.zarray", "");
  write(there_ / "large", large_);
  write(there_ / ".polder-partial-1/half", "unfinished");
  write(there_ / "aside/earlier", "");
  write(there_ / ".polder-skip-aside", "");
  EXPECT_GT(collect(), 2);
  EXPECT_EQ(failure_, "");
  EXPECT_EQ(read_file(here_ / "large"), large_);
  EXPECT_THAT(collected(), ElementsAre("a.zarr/.zarray", "large"));
  EXPECT_EQ(read_file(here_ / "a.zarr/.zarray"), "");
  EXPECT_EQ(std::distance(fs::recursive_directory_iterator(here_), {}), 3);
  EXPECT_EQ(collect(), 0);
}

TEST_F(CollectTest, SendsAgainWhatGotNoReceipt) {
  write(there_ / "file", "result");
  loses_receipt_ = true;
  EXPECT_THROW(collect(false), CutOff);
  EXPECT_EQ(collect(), 1);
}

TEST_F(CollectTest, InstallsNoFileThatLacksAPart) {
  write(there_ / "large", large_);
  on_part_ = [](int part) { return part == 1 ? std::optional(PartReceipt{"full"}) : std::nullopt; };
  try_to_collect();
  EXPECT_EQ(failure_, "full");
  EXPECT_TRUE(fs::is_empty(here_));
  collect();
  EXPECT_EQ(read_file(here_ / "large"), large_);
}

TEST_F(CollectTest, RemovesPreviewsOfTheFileThatItReplaces) {
  for (const char* name : {"a.tif", "a.tif.ovr", "a.tif.aux.xml", "a.qml", "b.tif.ovr"}) {
    write(here_ / name, "old", 1h);
  }
  write(there_ / "a.tif.msk", "new", 2s);
  write(there_ / "a.tif", "new");
  collect();
  EXPECT_THAT(collected(), ElementsAre("a.qml", "a.tif", "a.tif.msk", "b.tif.ovr"));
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
  let_clocks_tick();
  write(here_ / "file", "newer");
  EXPECT_EQ(collect(), 1);
  EXPECT_EQ(read_file(here_ / "file"), "newer");
}

TEST_F(CollectTest, WritesOnlyInsideTheFolder) {
  FileReceiver receiver({.collect = here_}, top_ / "litter");
  EXPECT_THROW(receiver.receive({.path = "a/../../outside", .is_last = true, .modes = {0, 0, 0}}),
               Malformed);
  EXPECT_FALSE(fs::exists(top_ / "outside"));
}

TEST_F(CollectTest, AFolderInAFilesPlaceIsAFailure) {
  write(there_ / "file", "result");
  let_clocks_tick();
  fs::create_directory(here_ / "file");
  try_to_collect();
  EXPECT_NE(failure_, "");
}

TEST_F(CollectTest, AnOlderFileThatIsPutUnderANameWins) {
  write(top_ / "first/depth", "first");
  let_clocks_tick();
  write(there_ / "chosen/depth", "second");
  collect(false);
  fs::remove_all(there_ / "chosen");
  fs::rename(top_ / "first", there_ / "chosen");
  collect();
  EXPECT_EQ(read_file(here_ / "chosen/depth"), "first");
}

TEST_F(CollectTest, AChmodMakesNoFileNewer) {
  write(there_ / "sent", "earlier");
  collect(false);
  write(there_ / "unsent", "earlier");
  let_clocks_tick();
  for (const char* name : {"sent", "unsent"}) write(here_ / name, "another host's");
  let_clocks_tick();
  for (const char* name : {"old", "sent", "unsent"}) fs::permissions(there_ / name, fs::perms::all);
  collect();
  EXPECT_THAT(collected(), ElementsAre("sent", "unsent"));
  for (const char* name : {"sent", "unsent"}) EXPECT_EQ(read_file(here_ / name), "another host's");
}

TEST_F(CollectTest, ANeedlessChmodLeavesYesterdaysFileAlone) {
  write(there_ / "plain", "yesterday's");
  collect();
  fs::remove(here_ / "plain");
  begin_run(2);
  fs::permissions(there_ / "plain", fs::status(there_ / "plain").permissions());
  EXPECT_EQ(collect(), 0);
}

TEST_F(CollectTest, AFileThatIsCopiedAgainWithItsTimesIsTheNewJobs) {
  write(top_ / "settings", "rain = 3", 1h);
  copy_with_times(top_ / "settings", there_ / "settings");
  if (stamp_of(there_ / "settings")->born == FileTime()) GTEST_SKIP() << "files have no birth time";
  collect();
  write(here_ / "settings", "of a job between the two");
  begin_run(2);
  copy_with_times(top_ / "settings", there_ / "settings");
  collect();
  EXPECT_EQ(read_file(here_ / "settings"), "rain = 3");
}

TEST_F(CollectTest, OtherBytesWithTheSameSizeAndTimeAreSent) {
  write(there_ / "file", "one");
  collect(false);
  const auto time = fs::last_write_time(there_ / "file");
  let_clocks_tick();
  write(there_ / "file", "two");
  fs::last_write_time(there_ / "file", time);
  collect(false);
  EXPECT_EQ(read_file(here_ / "file"), "two");
}

TEST_F(CollectTest, AStoreThroughAMappingIsSentInTheNextRound) {
  const Descriptor in_memory(::memfd_create("map", MFD_CLOEXEC));
  fs::create_symlink("/proc/self/fd/" + std::to_string(in_memory.get()), there_ / "in-memory");
  for (const char* name : {"on-disk", "in-memory"}) {
    write(there_ / name, "..");
    const Descriptor file(::open((there_ / name).c_str(), O_RDWR | O_CLOEXEC));
    auto* cells = static_cast<volatile char*>(::mmap({}, 2, PROT_WRITE, MAP_SHARED, file.get(), 0));
    for (const int cell : {0, 1}) {
      cells[cell] = 'x';
      let_clocks_tick();
      collect(false);
    }
    EXPECT_EQ(read_file(here_ / name), "xx");
  }
  EXPECT_EQ(collect(false), 0);
}

TEST_F(CollectTest, WhatChangesBetweenRunsIsNotTheJobs) {
  collect();
  write(there_ / "foreign", "");
  begin_run(1);
  EXPECT_EQ(collect(), 0);
}

TEST_F(CollectTest, WhatARunThatWasCutShortLeftIsDueOnlyInTheSameJob) {
  write(there_ / "first", "");
  begin_run(1);
  collect(false);
  write(there_ / "second", "");
  begin_run(2);
  write(there_ / "third", "");
  collect();
  EXPECT_THAT(collected(), ElementsAre("first", "third"));
}

TEST_F(CollectTest, AFolderThatIsFirstCollectedAtAResumeHasTheJobsFiles) {
  order_.collect = top_ / "late";
  write(top_ / "late/before", "");
  let_clocks_tick();
  note_arrival(order_, JobId{1}, FileTime::clock::now());
  let_clocks_tick();
  write(top_ / "late/during", "");
  note_departure(order_, true);
  let_clocks_tick();
  write(top_ / "late/after", "");
  begin_run(1);
  collect();
  EXPECT_THAT(collected(), ElementsAre("during"));
}

TEST_F(CollectTest, ALedgerKeepsItsNameUnlessItsFilesAreLost) {
  const std::string ledger = begin_run(1);
  order_.collect = top_ / "./there/";
  EXPECT_EQ(begin_run(1), ledger);
  fs::remove_all(there_);
  EXPECT_NE(begin_run(1), ledger);
}

TEST_F(CollectTest, NoCopyReplacesItsOriginal) {
  write(top_ / "shared/table", "rows");
  for (const fs::path& folder : {here_, there_}) fs::create_symlink("../shared", folder / "link");
  const std::uint64_t inode = stamp_of(top_ / "shared/table")->inode;
  collect();
  EXPECT_EQ(failure_, "");
  EXPECT_EQ(stamp_of(top_ / "shared/table")->inode, inode);
  EXPECT_THAT(collected(), ElementsAre("link/table"));
}

TEST_F(CollectTest, AnotherFileWithTheSameInodeNumberIsReplaced) {
  write(there_ / "file", "result");
  fs::create_hard_link(there_ / "file", here_ / "file");
  collect();
  EXPECT_EQ(failure_, "");
  EXPECT_EQ(fs::hard_link_count(here_ / "file"), 1U);
  EXPECT_THAT(collected(), ElementsAre("file"));
}

TEST_F(CollectTest, AFolderThatIsClosedLaterClosesTheCopies) {
  fs::permissions(here_, fs::perms::all);
  write(there_ / "inner/file", "private");
  collect(false);
  fs::permissions(there_ / "inner", fs::perms::owner_all);
  collect();
  EXPECT_EQ(fs::status(here_ / "inner/file").permissions() & ~fs::perms::owner_all,
            fs::perms::none);
}

TEST_F(CollectTest, AGrowingFileIsSentAsItOnceWas) {
  write(there_ / "table", large_);
  const auto append = [&](int) {
    std::ofstream(there_ / "table", std::ios::app) << "row";
    return std::optional<PartReceipt>();
  };
  on_part_ = append;
  EXPECT_EQ(try_to_collect(false), 1);  // it may be one that is just being written
  EXPECT_NE(failure_, "");
  EXPECT_THAT(collected(), IsEmpty());
  on_part_ = append;
  collect(false);
  EXPECT_EQ(read_file(here_ / "table"), large_ + "row");

  on_part_ = [&](int part) {
    std::fstream(there_ / "table") << "head";
    return append(part);
  };
  try_to_collect(false);
  EXPECT_NE(failure_, "");
  EXPECT_EQ(read_file(here_ / "table"), large_ + "row");
}

TEST_F(CollectTest, AFileThatIsStillBeingRewrittenAtTheEndIsAFailure) {
  write(there_ / "file", large_);
  std::string content = large_;
  on_part_ = [&](int) {
    write(there_ / "file", content += 'y');
    return std::optional<PartReceipt>();
  };
  try_to_collect();
  EXPECT_THAT(failure_, testing::HasSubstr("still being written"));
}

TEST_F(CollectTest, AFileInAFolderThatCannotBeEnteredIsAFailure) {
  const OrdinaryUser user(top_, 65534);
  order_.collect = top_ / "own";
  begin_run(1);
  write(top_ / "own/maps/peak", "");
  fs::permissions(top_ / "own/maps", fs::perms::owner_read);
  try_to_collect();
  fs::permissions(top_ / "own/maps", fs::perms::owner_all);
  EXPECT_THAT(failure_, testing::HasSubstr("maps/peak: Permission denied"));
}

TEST_F(CollectTest, WritesThroughNoLinkThatLeadsElsewhereOnTheHost) {
  write(here_ / "monday/peak", "monday");
  fs::create_symlink("monday", here_ / "latest");
  fs::create_symlink("nowhere", here_ / "dangling");
  let_clocks_tick();
  write(there_ / "tuesday/peak", "tuesday");
  for (const char* name : {"latest", "dangling"}) fs::create_symlink("tuesday", there_ / name);
  collect();
  EXPECT_EQ(read_file(here_ / "monday/peak"), "monday");
  for (const char* name : {"latest", "dangling", "tuesday"}) {
    EXPECT_EQ(read_file(here_ / name / "peak"), "tuesday");
  }
}

TEST_F(CollectTest, AChmodStopsNoCopy) {
  write(there_ / "large", large_);
  on_part_ = [&](int) {
    let_clocks_tick();
    fs::permissions(there_ / "large", fs::status(there_ / "large").permissions());
    return std::optional<PartReceipt>();
  };
  collect(false);
  EXPECT_EQ(read_file(here_ / "large"), large_);
  EXPECT_EQ(collect(false), 0);
}

TEST_F(CollectTest, AFolderThatIsAbsentWhileTheAgentRunsIsNoLoss) {
  const std::string name = begin_run(1);
  fs::remove_all(there_);
  FileLedger redialled(order_);
  redialled.survey(job_, false);
  EXPECT_EQ(redialled.name(), name);
  FileLedger rebooted(order_);
  rebooted.survey(job_, true);
  EXPECT_NE(rebooted.name(), name);
}

TEST_F(CollectTest, AClosedFolderAmongLinkedInputsIsNoFailure) {
  const OrdinaryUser user(top_, 65534);
  order_.collect = top_ / "own";
  fs::create_directories(top_ / "inputs/closed");
  fs::permissions(top_ / "inputs/closed", fs::perms::none);
  begin_run(1);
  fs::create_symlink("../inputs", top_ / "own/inputs");
  try_to_collect();
  fs::permissions(top_ / "inputs/closed", fs::perms::owner_all);
  EXPECT_EQ(failure_, "");
}

TEST_F(CollectTest, BehindALinkToAFolderAllIsSentButAClosedInput) {
  const OrdinaryUser user(top_, 65534);
  order_.collect = top_ / "own";
  fs::remove(here_);
  for (const char* name : {"terrain", "secret"}) write(top_ / "inputs" / name, "input");
  fs::permissions(top_ / "inputs/secret", fs::perms::none);
  begin_run(1);
  note_arrival(order_, JobId{1}, FileTime::clock::now());
  write(top_ / "inputs/index", "of the job's first run");
  collect();
  begin_run(1);
  fs::create_symlink("../inputs", top_ / "own/inputs");
  collect();
  EXPECT_THAT(collected(), ElementsAre("inputs/index", "inputs/terrain"));
  begin_run(2);
  fs::remove(top_ / "own/inputs");
  fs::create_symlink("../inputs", top_ / "own/inputs");
  collect();
  EXPECT_THAT(collected(), ElementsAre("inputs/index", "inputs/terrain"));
}

TEST_F(CollectTest, ALinkThatIsSwitchedToAnOlderFolderLeavesNoStaleCopy) {
  write(top_ / "older/peak", "older");
  begin_run(1);
  write(top_ / "newer/peak", "newer");
  fs::create_symlink("../newer", there_ / "best");
  collect();
  begin_run(2);
  fs::remove(there_ / "best");
  fs::create_symlink("../older", there_ / "best");
  collect();
  EXPECT_EQ(read_file(here_ / "best/peak"), "older");
}

TEST_F(CollectTest, ALinkThatIsMadeAgainIsTheNewJobs) {
  write(top_ / "a", "A");
  fs::create_symlink("../a", there_ / "best");
  collect();
  write(here_ / "best", "of a job between the two");
  begin_run(2);
  fs::remove(there_ / "best");
  fs::create_symlink("../a", there_ / "best");
  collect();
  EXPECT_EQ(read_file(here_ / "best"), "A");
}

TEST_F(CollectTest, AnotherUserCanCollectWithTheSameScratch) {
  if (::geteuid() != 0) GTEST_SKIP() << "being two users takes root";
  const OrdinaryUser user(top_, 4242);
  order_.collect = top_ / "own";
  EXPECT_NO_THROW(begin_run(2));
}

TEST_F(CollectTest, WhatALostLauncherLeftIsRemoved) {
  for (const char* name : {"lost-1", "a/.draft-lost-1-m0", "live-2", "a/.draft-live-2-m0", "a/b"})
    write(here_ / name, "");
  remove_leftovers(here_, "lost-");
  EXPECT_THAT(collected(), ElementsAre("a/.draft-live-2-m0", "a/b", "live-2"));
}

TEST_F(CollectTest, SendsAgainOnlyWhatTheLauncherLacks) {
  for (const char* name : {"gone", "older", "cut", "rounded", "kept"}) write(there_ / name, "new");
  collect();
  const auto written = fs::last_write_time(here_ / "cut");
  fs::remove(here_ / "gone");
  write(here_ / "older", "old", 1h);
  fs::resize_file(here_ / "cut", 1);
  fs::last_write_time(here_ / "cut", written);
  fs::last_write_time(here_ / "rounded", written - 1s);
  EXPECT_EQ(collect(false), 3);
  for (const char* name : {"gone", "older", "cut"}) EXPECT_EQ(read_file(here_ / name), "new");
}

TEST_F(CollectTest, EachOlderFileThatTakesTheCopysPlaceIsKept) {
  write(there_ / "file", "result");
  collect();
  write(top_ / "mine", "moved here", 1h);
  fs::rename(top_ / "mine", here_ / "file");
  EXPECT_EQ(collect(), 1);
  const auto written = fs::last_write_time(here_ / "file");
  write(here_ / "file", "edited, with its time");
  fs::last_write_time(here_ / "file", written);
  EXPECT_EQ(collect(), 1);
  ASSERT_THAT(collected(),
              ElementsAre(".polder-replaced-1-file", ".polder-replaced-2-file", "file"));
  EXPECT_EQ(read_file(here_ / ".polder-replaced-1-file"), "moved here");
  EXPECT_EQ(read_file(here_ / ".polder-replaced-2-file"), "edited, with its time");
  EXPECT_EQ(read_file(here_ / "file"), "result");
}

TEST_F(CollectTest, OfVersionsWithOneTimeNoneIsLacking) {
  FileReceiver receiver({.collect = here_}, top_ / "litter");
  const auto written = fs::file_time_type::clock::now() - 1h;
  const auto send = [&](const std::string& bytes, fs::file_time_type time) {
    const FilePart part{
        .path = "file", .bytes = bytes, .is_last = true, .written = time, .modes = {0755, 0644}};
    EXPECT_EQ(receiver.receive(part).failure, "");
  };
  Inventory inventory;
  for (const std::string bytes : {"bb", "a", "ccc"}) {
    send(bytes, written);
    inventory.files.push_back(
        {"file", {.size = bytes.size()}, std::chrono::file_clock::to_sys(written)});
    EXPECT_THAT(receiver.receive(inventory).lacking, IsEmpty());
  }
  EXPECT_THAT(collected(), ElementsAre("file"));
  send("next", written + 1ns);
  EXPECT_EQ(read_file(here_ / "file"), "next");
}

TEST_F(CollectTest, NothingIsSentOrKeptForALaterEdit) {
  write(there_ / "file", "result");
  collect();
  let_clocks_tick();
  write(here_ / "file", "the user's");
  EXPECT_EQ(collect(), 0);
  EXPECT_THAT(collected(), ElementsAre("file"));
  EXPECT_EQ(read_file(here_ / "file"), "the user's");
}

TEST_F(CollectTest, TheDraftOfAReceiverThatWasKilledIsRemoved) {
  const Order order{.collect = here_};
  FileReceiver killed(order, top_ / "litter");
  killed.receive({.path = "half", .bytes = "x", .modes = {0700, 0600}});
  EXPECT_EQ(collected().size(), 1U);
  const FileReceiver successor(order, top_ / "litter");
  EXPECT_THAT(collected(), IsEmpty());
}

}  // namespace
}  // namespace polder::remote
