// A host's manifest, a sender and a receiver, on real folders.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <fstream>
#include <random>
#include <thread>

#include "cli/remote/results/file_receiver.hpp"
#include "cli/remote/results/file_sender.hpp"
#include "cli/remote/results/launcher_results.hpp"
#include "cli/remote/results/marks.hpp"
#include "files/results/block_reader.hpp"
#include "files/results/books.hpp"
#include "model/errors.hpp"
#include "os/files/files.hpp"

namespace {
bool is_like_nfs = false;  // which knows no flags of a rename
std::function<void(const char*from, const char*to)> before_rename, after_rename;
}  // namespace

// Takes the place of the C library's, so that a test can act between two steps of a replacement.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int renameat2(int from_folder, const char* from, int to_folder, const char* to,
                         unsigned flags) noexcept {
  if (is_like_nfs && flags != 0) return errno = EINVAL, -1;
  if (before_rename) before_rename(from, to);
  if (::syscall(SYS_renameat2, from_folder, from, to_folder, to, flags) < 0) return -1;
  if (after_rename) after_rename(from, to);
  return 0;
}

namespace polder::remote {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
namespace fs = std::filesystem;

struct CutOff {};

// Makes root another user for a while, who may write in the folder.
class OrdinaryUser {
 public:
  OrdinaryUser(const fs::path& folder, uid_t id) {
    fs::permissions(folder, fs::perms::all);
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

  void begin_run(std::uint64_t job) {
    let_clocks_tick();
    job_ = {JobId{job}, job_.run + 1};
    order_.run += '+';
    take_baseline(site_of(order_));
    let_clocks_tick();
  }

  results::HostManifest manifest() const { return {site_of(order_), job_.job}; }

  // A worker has given that name its content.
  void hear(const fs::path& path, std::uint64_t step = 0) const {
    results::Batch batch;
    batch.add(fs::canonical(path.parent_path()) / path.filename(), {{job_.run, {}, {step}}});
    post_batch(manifest().inbox(), batch);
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
    const auto send = [&](const ResultsNews& news) {
      if (std::holds_alternative<Offer>(news)) on_offer_();
      const std::optional<PartReceipt> instead =
          std::holds_alternative<FilePart>(news) ? on_part_(parts++) : std::nullopt;
      const auto receive = [&](const auto& message) { return receiver.receive(message); };
      receipts.push_back(instead ? *instead : std::visit(receive, news));
    };
    const auto receive = [&](Duration) {
      PartReceipt receipt = receipts.at(0);
      receipts.pop_front();
      return receipt;
    };
    // The stay changes the manifest, as an agent's does.
    results::Batch batch{.is_last = is_last};
    batch.add(results::Stay{.edition = ++edition_, .run = job_.run});
    manifest().await_entry(post_batch(manifest().inbox(), batch), job_.run);
    failure_ = FileSender(order_, job_, {send, receive}).run_round(is_last);
    on_part_ = kPassOn;
    return parts;
  }

  std::vector<std::string> collected() const {
    std::vector<std::string> names;
    for (const ListedFile& file : list_files(here_, {.hidden_prefixes = {".polder-results"}}).files)
      names.push_back(file.name);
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
  JobRun job_;
  std::uint64_t edition_ = 0;
  std::function<std::optional<PartReceipt>(int)> on_part_ = kPassOn;
  std::function<void()> on_offer_ = [] {};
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
  EXPECT_EQ(collect(), 0);
}

TEST_F(CollectTest, ARivalThatTurnsOutToBeEarlierGivesTheNameBack) {
  const auto host = std::exchange(order_.collect, top_ / "other");
  write(top_ / "other/file", "last");
  hear(top_ / "other/file", 3);
  collect();

  order_.collect = host;
  write(there_ / "file", "its notice is late");
  collect(false);
  ASSERT_EQ(read_file(here_ / "file"), "its notice is late");
  hear(there_ / "file", 2);
  collect();
  EXPECT_EQ(read_file(here_ / "file"), "last");
  EXPECT_THAT(collected(), ElementsAre("file"));
}

TEST_F(CollectTest, AWriteBetweenTheListingAndTheReadingBreaksALargeFilesSeal) {
  const fs::path file = there_ / "file";
  write(file, "");
  fs::resize_file(file, 21'000'000);
  results::Batch batch;
  batch.add(fs::canonical(file), {});
  seal(batch, site_of(order_));
  const FileStamp listed = stamp_of(file).value();
  const auto is_sealed = [&] {
    return results::is_sealed_by(file, listed, results::digest_of_start(file, listed.size).value(),
                                 batch.notices.begin()->second.seals);
  };
  EXPECT_TRUE(is_sealed());
  std::fstream(file) << 'y';
  EXPECT_FALSE(is_sealed());
}

// A host that shares the launcher's folder has begun to run the job.
class SharedFolderTest : public CollectTest {
 protected:
  SharedFolderTest() {
    write(file_, "yesterday");
    const FileTime arrival = stamp_of(file_).value().changed + 1ns;
    LauncherManifest(here_, job_).enter_inbox({{{job_.run, {}}, arrival}});
    let_clocks_tick();
    write(there_ / "file", "copy");
    hear(there_ / "file");
  }

  void write_in_place(const std::string& content, std::uint64_t step) const {
    write(file_, content);
    results::Batch batch;
    batch.add(fs::canonical(file_), {{job_.run, {}, {step}}});
    seal(batch, {.folder = here_});
    post_batch(LauncherManifest(here_, job_).directory() / "inbox", batch);
  }

  void expect_a_race() const {
    EXPECT_THAT(collected(), ElementsAre(".polder-raced-1-file", "file"));
    EXPECT_EQ(read_file(file_), "by a tool");
    EXPECT_EQ(read_file(here_ / ".polder-raced-1-file"), "copy");
    LauncherManifest(here_, job_).change("file", [](const NameSlot& slot) {
      EXPECT_TRUE(slot.history.has_race());
    });
  }

  const fs::path file_ = here_ / "file";
};

// A lease holds the receiver in its look at the old file, while the tool puts a new one there.
TEST_F(SharedFolderTest, AToolsWriteBetweenTheLookAndTheRenameIsKept) {
  write(here_ / ".draft-tool", "by a tool");
  const Descriptor old(::open(file_.c_str(), O_RDONLY | O_CLOEXEC));
  std::jthread tool;
  on_part_ = [&](int) {
    ::fcntl(old.get(), F_SETSIG, SIGURG);
    checked(::fcntl(old.get(), F_SETLEASE, F_WRLCK), "lease");
    tool = std::jthread([&] {
      while (::fcntl(old.get(), F_GETLEASE) == F_WRLCK) std::this_thread::yield();
      let_clocks_tick();
      fs::rename(here_ / ".draft-tool", file_);
      ::fcntl(old.get(), F_SETLEASE, F_UNLCK);
    });
    return std::nullopt;
  };
  collect();
  expect_a_race();
}

TEST_F(SharedFolderTest, NoCopyReplacesAFileThatAToolHasOpen) {
  std::fstream tool(file_);
  collect();
  tool << "by a tool" << std::flush;
  expect_a_race();
}

TEST_F(SharedFolderTest, ACompanionWhoseNoticeIsLateStays) {
  write(here_ / "file.aux.xml", "by a worker");
  collect();
  EXPECT_THAT(collected(), ElementsAre("file", "file.aux.xml"));
}

TEST_F(SharedFolderTest, AnEarlierWriteThatComesLastIsNoEdit) {
  hear(there_ / "file", 4);
  collect();
  write_in_place("earlier", 3);
  collect();
  EXPECT_THAT(collected(), ElementsAre("file"));
  EXPECT_EQ(read_file(file_), "copy");
}

TEST_F(SharedFolderTest, ALastVersionMayRepeatOlderBytes) {
  collect();
  write(file_, "between");
  hear(there_ / "file", 2);
  collect(false);
  write_in_place("between", 1);
  collect();
  EXPECT_THAT(collected(), ElementsAre("file"));
  EXPECT_EQ(read_file(file_), "copy");
}

TEST_F(SharedFolderTest, ARivalThatWasOverwrittenIsFetchedAgain) {
  collect();
  write_in_place("by a tool", 0);
  collect();
  expect_a_race();
}

TEST_F(SharedFolderTest, AFileFromBeforeTheJobGivesWay) {
  collect();
  EXPECT_THAT(collected(), ElementsAre("file"));
  EXPECT_EQ(read_file(file_), "copy");
}

TEST_F(SharedFolderTest, EachKindOfWriteAfterTheLookGetsItsNameBack) {
  const fs::path copy = here_ / "copy";
  write(copy, "copy", 1h);
  const auto expect_overtaken = [&](const auto& tool, const std::string& text) {
    const FoundFile found = look_at(file_);
    tool();
    Replacement replacement{job_.job, "file", found, look_at(copy)};
    EXPECT_THROW(replacement.perform(here_), Overtaken);
    EXPECT_THAT(replacement.settle(here_), IsEmpty());
    EXPECT_EQ(read_file(file_), text);
    EXPECT_EQ(read_file(copy), "copy");
  };
  const auto keep_size_and_time = [&, time = fs::last_write_time(file_)] {
    write(file_, "yesterdax");
    fs::last_write_time(file_, time);
  };
  expect_overtaken(keep_size_and_time, "yesterdax");
  std::fstream open;
  expect_overtaken([&] { open.open(file_); }, "yesterdax");
  fs::remove(file_);
  expect_overtaken([&] { write(file_, "new"); }, "new");
}

// The parameter says whether the launcher's folder is like NFS.
class ReplacementTest : public SharedFolderTest, public testing::WithParamInterface<bool> {
 protected:
  ReplacementTest() { is_like_nfs = GetParam(); }
  ~ReplacementTest() override {
    is_like_nfs = false;
    before_rename = after_rename = nullptr;
  }

  // After the receiver's last look at the file.
  void write_just_before_the_swap() {
    before_rename = [this, is_done = false](const char*, const char*) mutable {
      if (!std::exchange(is_done, true)) write(file_, "by a tool");
    };
  }

  // Of a launcher whose job has finished. The host has run no rank, so its debts are waived.
  std::string verdict() const {
    RunOptions options;
    options.shape = "1";
    options.directory = top_ / "job";
    options.collect = here_;
    JobStatus status;
    status.machines.emplace_back().report.status.job = job_.job;
    status.machines[0].report.status.run = job_.run;
    write(LauncherManifest(here_, job_).directory() / "do-without", "");
    LauncherResults results(options, order_.run);
    results.follow(status);
    return results.find_fault();
  }

  void expect_a_failure_until_it_is_removed(const std::string& bytes) const {
    const std::string fault = verdict();
    const std::vector<std::string> names = collected();
    const auto kept =
        std::ranges::find(names, bytes, [&](const auto& name) { return read_file(here_ / name); });
    ASSERT_NE(kept, names.end());
    EXPECT_THAT(fault, testing::HasSubstr(*kept));
    EXPECT_EQ(verdict(), fault);
    fs::remove(here_ / *kept);
    EXPECT_THAT(verdict(), testing::Not(testing::HasSubstr(*kept)));
  }
};

INSTANTIATE_TEST_SUITE_P(, ReplacementTest, testing::Bool());

TEST_P(ReplacementTest, AnUnchangedFileIsDroppedInTheEnd) {
  const Descriptor old(::open(file_.c_str(), O_RDONLY | O_CLOEXEC));
  collect();
  EXPECT_EQ(verdict(), "");
  EXPECT_EQ(stamp_of(old).value().links, 0);
  EXPECT_THAT(collected(), ElementsAre("file"));
}

TEST_P(ReplacementTest, ACopyOfTheWholeFolderIsNoWrite) {
  collect();
  fs::rename(here_, top_ / "original");
  fs::copy(top_ / "original", here_, fs::copy_options::recursive);
  EXPECT_EQ(verdict(), "");
  EXPECT_THAT(collected(), ElementsAre("file"));
}

// O_PATH is the first half of an open: it finds the file, and no lease shows it.
TEST_P(ReplacementTest, AnOpenThatWasHeldUpPastTheSwapLosesNothing) {
  const Descriptor found(::open(file_.c_str(), O_PATH | O_CLOEXEC));
  collect();
  std::ofstream("/proc/self/fd/" + std::to_string(found.get())) << "by a tool";
  expect_a_failure_until_it_is_removed("by a tool");
  EXPECT_EQ(read_file(file_), "copy");
}

TEST_P(ReplacementTest, AReceiverThatIsKilledAfterTheSwapLosesNothing) {
  const auto collect_and_die = [&] {
    write_just_before_the_swap();
    after_rename = [&](const char* from, const char* to) {
      if (from == file_ || to == file_) ::raise(SIGKILL);
    };
    collect();
  };
  EXPECT_EXIT(collect_and_die(), testing::KilledBySignal(SIGKILL), "");
  collect();
  expect_a_failure_until_it_is_removed("by a tool");
  EXPECT_EQ(read_file(file_), "copy");
}

TEST_P(ReplacementTest, AWriteToTheCopyBeforeItIsSwappedBackIsKept) {
  write_just_before_the_swap();
  before_rename = [this, first = before_rename](const char* from, const char* to) {
    first(from, to);
    if (!fs::exists(file_) || read_file(file_) != "copy") return;
    const auto time = fs::last_write_time(file_);
    write(file_, "more");
    fs::last_write_time(file_, time);
  };
  try_to_collect();
  expect_a_failure_until_it_is_removed("more");
  EXPECT_EQ(read_file(file_), "by a tool");
}

TEST_F(CollectTest, AFileThatThereWasNoTimeToSealIsOpenEnded) {
  write(there_ / "file", "unread");
  results::Batch batch;
  batch.add(fs::canonical(there_ / "file"), {{job_.run, {}, {1}}});
  seal(batch, {}, Time::clock::now());
  post_batch(manifest().inbox(), batch);
  collect();
  EXPECT_EQ(read_file(here_ / "file"), "unread");
  EXPECT_TRUE(manifest().read().entries.at("file").place.is_open_ended);
}

TEST_F(CollectTest, SendsAgainWhatGotNoReceipt) {
  write(there_ / "file", "result");
  on_part_ = [](int) -> std::optional<PartReceipt> { throw CutOff(); };
  EXPECT_THROW(collect(false), CutOff);
  on_part_ = kPassOn;
  EXPECT_EQ(collect(false), 1);
}

TEST_F(CollectTest, InstallsNoFileThatLacksAPart) {
  write(there_ / "large", large_);
  on_part_ = [](int part) { return part == 1 ? std::optional(PartReceipt{"full"}) : std::nullopt; };
  try_to_collect();
  EXPECT_EQ(failure_, "full");
  EXPECT_THAT(collected(), IsEmpty());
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

TEST_F(CollectTest, KeepsWhatWasWrittenAtTheLaterPosition) {
  write(there_ / "file", "later", 1h);
  hear(there_ / "file", 2);
  collect();
  order_.collect = top_ / "other";
  take_baseline(site_of(order_));
  write(top_ / "other/file", "earlier");
  hear(top_ / "other/file", 1);
  EXPECT_EQ(collect(), 0);
  EXPECT_EQ(read_file(here_ / "file"), "later");
}

TEST_F(CollectTest, AResumeFromOldDisksReplacesWhatALaterRunWrote) {
  job_.run = 9;
  write(there_ / "file", "abandoned");
  hear(there_ / "file", 50);
  collect();
  order_.collect = top_ / "other";
  job_.run = 1;
  begin_run(1);
  write(top_ / "other/file", "resumed");
  hear(top_ / "other/file", 20);
  collect();
  order_.collect = there_;
  begin_run(1);
  collect();
  EXPECT_EQ(read_file(here_ / "file"), "resumed");
}

// Two hosts that have both written one name.
class TwoHostsTest : public CollectTest {
 protected:
  void write_on(const fs::path& host, const std::string& content, std::uint64_t step) {
    order_.collect = host;
    take_baseline(site_of(order_));
    write(host / "file", content);
    hear(host / "file", step);
    collect();
  }

  void touch_on(const fs::path& host) {
    order_.collect = host;
    take_baseline(site_of(order_));
    collect();
    let_clocks_tick();
    ::utimensat(AT_FDCWD, (host / "file").c_str(), nullptr, 0);
    collect();
  }

  const fs::path other_ = top_ / "other";
};

TEST_F(TwoHostsTest, AnOldVersionThatIsTouchedDoesNotWin) {
  write_on(there_, "early", 3);
  write_on(other_, "late", 8);
  begin_run(1);
  touch_on(there_);
  EXPECT_EQ(read_file(here_ / ".polder-raced-1-file"), "late");
}

TEST_F(TwoHostsTest, AChmodInARunWithoutCollectGivesNoOldFileThatRunsPlace) {
  const fs::path third = top_ / "third";
  write(third / "file", "yesterday's");
  let_clocks_tick();
  order_.collect = third;
  take_baseline(site_of(order_));
  collect();
  write_on(there_, "early", 3);
  write_on(other_, "late", 8);

  let_clocks_tick();
  results::Batch batch;
  results::Visit& visit = batch.visits[{++job_.run, {}}];
  visit.include(FileTime::clock::now());
  let_clocks_tick();
  for (const fs::path& host : {there_, third}) fs::permissions(host / "file", fs::perms::all);
  visit.include(FileTime::clock::now());
  begin_run(1);
  for (const fs::path& host : {there_, third}) {
    order_.collect = host;
    take_baseline(site_of(order_));
    post_batch(manifest().inbox(), batch);
    collect();
    EXPECT_EQ(read_file(here_ / "file"), "late") << host;
  }
}

TEST_F(TwoHostsTest, AToolThatRepeatsTheBytesOfAnEarlierRunStillRaces) {
  write_on(there_, "the tool's", 3);
  begin_run(1);
  write_on(other_, "heard", 8);
  touch_on(there_);
  EXPECT_THAT(collected(), ElementsAre(".polder-raced-1-file", "file"));
}

// The agent died with its notice of a replay's first write, and its host came back as a spare.
TEST_F(TwoHostsTest, ATouchIsTakenBackWithItsView) {
  const auto enter_view = [&](const fs::path& host, unsigned view, results::Batch batch = {}) {
    order_.collect = host;
    batch.add(results::Stay{MachineId{view + 1}, 1, "", job_.run, Pod{}, ViewNumber{view}});
    manifest().await_entry(post_batch(manifest().inbox(), batch), job_.run);
  };
  write_on(there_, "saved", 3);
  begin_run(1);
  enter_view(there_, 0);
  write(there_ / "file", "saved");
  enter_view(there_, 0);

  order_.collect = other_;
  take_baseline(site_of(order_));
  write(other_ / "file", "last");
  results::Batch batch;
  batch.add(fs::canonical(other_ / "file"), {{job_.run, {{Pod{}, ViewNumber{1}}}, {5}}});
  enter_view(other_, 1, batch);
  collect();
  enter_view(there_, 2);
  collect();
  EXPECT_THAT(collected(), ElementsAre("file"));
  EXPECT_EQ(read_file(here_ / "file"), "last");
}

// The host has got another rank by the time that an update sees the first one's last bytes.
TEST_F(TwoHostsTest, TheLastBytesOfAnOpenFileAreOfTheViewThatOpenedIt) {
  const auto write_in_view = [&](const fs::path& host, unsigned view) {
    order_.collect = host;
    take_baseline(site_of(order_));
    write(host / "file", std::to_string(view));
    results::Batch batch;
    batch.add(fs::canonical(host / "file"), {{job_.run, {{Pod{}, ViewNumber{view}}}, {5}}});
    seal(batch, site_of(order_));
    post_batch(manifest().inbox(), batch);
  };
  write_in_view(other_, 1);
  collect();
  write_in_view(there_, 0);
  std::ofstream(there_ / "file", std::ios::app) << " and more";
  results::Batch batch;
  batch.add(results::Stay{MachineId{1}, 1, "", job_.run, Pod{}, ViewNumber{1}});
  post_batch(manifest().inbox(), batch);
  collect();
  EXPECT_THAT(collected(), ElementsAre("file"));
  EXPECT_EQ(read_file(here_ / "file"), "1");
}

// All pods have gone back within one launch, and nothing has touched the file since.
TEST_F(TwoHostsTest, AFileThatStayedOpenInAnEarlierRunIsNoRival) {
  write(there_ / "file", "opened");
  results::Batch batch;
  batch.add(fs::canonical(there_ / "file"), {{job_.run, {}, {3}}});
  seal(batch, site_of(order_));
  write(there_ / "file", "opened, and grown");
  post_batch(manifest().inbox(), batch);
  collect();
  ++job_.run;
  write_on(other_, "last", 5);
  order_.collect = there_;
  collect();
  EXPECT_THAT(collected(), ElementsAre("file"));
  EXPECT_EQ(read_file(here_ / "file"), "last");
}

TEST_F(TwoHostsTest, OnlyAWriteThatIsKnownToAppendMustKeepTheStart) {
  write_on(there_, "first", 1);
  write_on(there_, "second", 2);
  EXPECT_THAT(collected(), ElementsAre("file"));

  write(there_ / "file", "a row after a cut");
  results::Batch batch;
  batch.add(fs::canonical(there_ / "file"), {{job_.run, {}, {3}}});
  batch.custody.opened.try_emplace(fs::canonical(there_ / "file"));
  post_batch(manifest().inbox(), batch);
  collect();
  EXPECT_THAT(collected(), ElementsAre(".polder-changed-1-file", "file"));
  EXPECT_EQ(read_file(here_ / "file"), "second");
}

TEST_F(TwoHostsTest, ACopyOfAFolderIsOrderedByItsPlaces) {
  write_on(there_, "first", 1);
  fs::copy(there_, other_, fs::copy_options::recursive);
  for (const unsigned step : {2, 3, 4, 5}) write_on(there_, std::to_string(step), step);
  write_on(other_, "last", 6);
  EXPECT_EQ(read_file(here_ / "file"), "last");
}

TEST_F(TwoHostsTest, AFolderThatIsRestoredIsOrderedByItsPlaces) {
  write_on(there_, "first", 1);
  fs::copy(there_, other_, fs::copy_options::recursive);
  for (const unsigned step : {2, 3, 4, 5}) write_on(there_, std::to_string(step), step);
  fs::remove_all(there_);
  fs::rename(other_, there_);
  begin_run(1);
  write_on(there_, "last", 6);
  EXPECT_EQ(read_file(here_ / "file"), "last");
}

TEST_F(TwoHostsTest, AnotherJobsBytesAreNoEdit) {
  write_on(there_, "forecast", 1);
  begin_run(2);
  write_on(there_, "trial", 1);
  begin_run(1);
  collect();
  LauncherManifest(here_, job_).change("file", [](const NameSlot& slot) {
    EXPECT_EQ(slot.history.judge(slot.file), Finding::kEditedStale);
  });
}

// Three hosts write a few names at random, and the last of them shares the launcher's folder.
class DrawnHistoryTest : public CollectTest, public testing::WithParamInterface<int> {
 protected:
  static constexpr std::size_t kSharing = 2;

  DrawnHistoryTest() {
    const LauncherManifest launcher(here_, job_);
    launcher.enter_inbox({{{job_.run, {}}, launcher.time()}});
    fs::create_directories(hosts_[1]);
    order_.collect = hosts_[1];
    take_baseline(site_of(order_));
  }

  void write_on(std::size_t host, const std::string& name, const std::string& bytes) {
    write(hosts_[host] / name, last_[name] = bytes);
    results::Batch batch;
    batch.add(fs::canonical(hosts_[host] / name), {{job_.run, {}, {++step_}}});
    seal(batch, {.folder = hosts_[host]});
    late_[host].add(batch);
  }

  void post_notices(std::size_t host) {
    order_.collect = hosts_[host];
    post_batch(
        host == kSharing ? LauncherManifest(here_, job_).directory() / "inbox" : manifest().inbox(),
        std::exchange(late_[host], {}));
  }

  void offer(std::size_t host, bool is_last) {
    order_.collect = hosts_[host];
    collect(is_last);
  }

  void end_run() {
    for (std::size_t host = 0; host < hosts_.size(); ++host) post_notices(host);
    for (std::size_t host = 0; host < kSharing; ++host) offer(host, true);
    LauncherManifest(here_, job_).enter_inbox();
  }

  void resume_after(const std::function<void()>& mishap) {
    end_run();
    mishap();
    order_.collect = hosts_[0];
    begin_run(1);
    order_.collect = hosts_[1];
    take_baseline(site_of(order_));
    const LauncherManifest launcher(here_, job_);
    launcher.enter_inbox({{{job_.run, {}}, launcher.time()}});
  }

  static void clone(const fs::path& from, const fs::path& to) {
    if (!fs::exists(from)) return;
    fs::remove_all(to);
    fs::copy(from, to, fs::copy_options::recursive);
  }

  // Returns what it did.
  std::string act(std::mt19937& random, bool has_mishaps) {
    const std::size_t host = random() % hosts_.size();
    const std::size_t apart = random() % kSharing;
    const std::string name(1, static_cast<char>('a' + random() % 2));
    const std::string bytes = "bytes " + std::to_string(random() % 3);
    const fs::path file = hosts_[apart] / name;
    const fs::path backup = hosts_[apart].string() + "-backup";
    const auto said = [&](const char* what, std::size_t where) {
      return std::string(what) + " on " + std::to_string(where) + " (" + name + ", " + bytes +
             ")\n";
    };
    switch (random() % (has_mishaps ? 14 : 9)) {
      case 5:
        return post_notices(host), said("notices", host);
      case 6:
        return offer(apart, false), said("an offer before the notices", apart);
      case 7:
      case 8:
        return post_notices(apart), offer(apart, false), said("an offer", apart);
      case 9:
        return ::utimensat(AT_FDCWD, file.c_str(), nullptr, 0), said("a touch", apart);
      case 10:
        return clone(hosts_[apart], backup), said("a backup", apart);
      case 11:
        resume_after([&] { clone(backup, hosts_[apart]); });
        return said("a restore", apart);
      case 12:
        resume_after([&] { clone(hosts_[1 - apart], hosts_[apart]); });
        return said("a clone", apart);
      case 13:
        resume_after([&] { std::ignore = ::truncate(file.c_str(), 0); });
        return said("a power cut", apart);
      default:
        return write_on(host, name, bytes), said("a write", host);
    }
  }

  // As the launcher judges a name in the end.
  bool passes(const std::string& name) const {
    bool is_fine = true;
    LauncherManifest(here_, job_).change(name, [&](const NameSlot& slot) {
      if (slot.history.winner() == nullptr) return;
      const Finding finding = slot.history.judge(slot.file);
      is_fine =
          (finding == Finding::kCurrent || finding == Finding::kEdited) && !slot.history.has_race();
    });
    return is_fine;
  }

  const std::array<fs::path, 3> hosts_{there_, top_ / "other", here_};
  std::array<results::Batch, 3> late_;
  std::map<std::string, std::string> last_;
  std::uint64_t step_ = 0;
};

TEST_P(DrawnHistoryTest, ANameThatPassesHasItsLastBytes) {
  std::mt19937 random(GetParam());
  const bool has_mishaps = GetParam() % 3 != 0;
  std::string story;
  for (int count = 0; count < 20; ++count) {
    let_clocks_tick();
    story += act(random, has_mishaps);
    if (has_mishaps) continue;
    // A write whose notice is late may be taken for a tool's, which races.
    for (std::size_t host = 0; host < hosts_.size(); ++host) post_notices(host);
    LauncherManifest(here_, job_).enter_inbox();
  }
  end_run();
  for (const auto& [name, bytes] : last_) {
    if (passes(name)) {
      EXPECT_EQ(read_file(here_ / name), bytes) << story << name;
    } else {
      EXPECT_TRUE(has_mishaps) << story << name;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, DrawnHistoryTest, testing::Values(0, 1, 2, 3, 4, 5, 6, 7, 35, 37));

TEST_F(CollectTest, ARenamedFolderBringsAllItsFiles) {
  write(top_ / "staged/a/chunk", "old bytes", 1h);
  fs::rename(top_ / "staged", there_ / "store");
  hear(there_ / "store", 7);
  collect();
  EXPECT_THAT(manifest().read().entries.at("store/a/chunk").place.steps, ElementsAre(7));
  EXPECT_THAT(collected(), ElementsAre("store/a/chunk"));
}

TEST_F(CollectTest, WritesOnlyInsideTheFolder) {
  FileReceiver receiver({.collect = here_}, top_ / "litter");
  EXPECT_THROW(receiver.receive(FilePart{.name = "a/../../outside", .modes = {0, 0, 0, 0, 0}}),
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
  write(here_ / "sent", "the user's");
  for (const char* name : {"old", "sent"}) fs::permissions(there_ / name, fs::perms::all);
  collect();
  EXPECT_THAT(collected(), ElementsAre("sent"));
  EXPECT_EQ(read_file(here_ / "sent"), "the user's");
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
  collect();
  write(here_ / "settings", "of a job between the two");
  begin_run(2);
  copy_with_times(top_ / "settings", there_ / "settings");
  hear(there_ / "settings");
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
  hear(there_ / "first");
  begin_run(1);
  collect(false);
  write(there_ / "second", "");
  hear(there_ / "second");
  begin_run(2);
  write(there_ / "third", "");
  collect();
  EXPECT_THAT(collected(), ElementsAre("first", "third"));
}

TEST_F(CollectTest, AStayIsDroppedIfFilesChangedUnheardBeforeItWasEntered) {
  write(there_ / "open", "half");
  collect(false);
  write(there_ / "open", "whole, or another job's");
  results::Batch last;
  last.add(results::Stay{.machine = MachineId{7}, .run = job_.run});
  post_batch(manifest().inbox(), last);
  begin_run(1);
  collect();
  EXPECT_FALSE(manifest().read().stays.contains(MachineId{7}));
  EXPECT_EQ(read_file(here_ / "open"), "half");
}

TEST_F(CollectTest, WhatAnotherJobIsHeardToWriteMeanwhileIsLeftToThatJob) {
  const JobRun own = job_;
  const std::string launch = order_.run;
  begin_run(2);
  for (const char* name : {"entered", "noticed"}) {
    ASSERT_TRUE(manifest().try_update(1));
    write(there_ / name, "");
    hear(there_ / name);
  }
  job_ = own;
  order_.run = launch;
  write(there_ / "unheard", "");
  collect();
  EXPECT_THAT(collected(), ElementsAre("unheard"));
}

TEST_F(CollectTest, AFileThatChangesUnheardIsOfTheViewInWhichItLastChanged) {
  for (const unsigned view : {1U, 3U}) {
    results::Batch batch;
    batch.add(results::Stay{MachineId{view}, 1, "", job_.run, Pod{}, ViewNumber{view}});
    post_batch(manifest().inbox(), batch);
    write(there_ / "latest", std::string(view, 'x'));
    collect(false);
    EXPECT_EQ(manifest().read().entries.at("latest").place.views.at(Pod{}), ViewNumber{view});
  }
}

TEST_F(CollectTest, ARelayOfAnEarlierLaunchChangesNothing) {
  collect(false);
  const results::HostManifest earlier = manifest();
  begin_run(1);
  collect(false);
  EXPECT_THROW(earlier.try_update(1), std::runtime_error);
}

TEST_F(CollectTest, AFolderThatIsFirstCollectedAtAResumeHasOnlyWhatTheJobLeft) {
  results::Batch deferred;
  for (const char* name : {"own", "overwritten"}) {
    write(there_ / name, "the job's");
    deferred.add(fs::canonical(there_ / name), {{job_.run}, stamp_of(there_ / name)});
  }
  for (const char* name : {"after", "overwritten"}) write(there_ / name, "another job's");
  begin_run(1);
  post_batch(manifest().inbox(), deferred);
  collect();
  collect();
  EXPECT_THAT(collected(), ElementsAre("own"));
  EXPECT_EQ(manifest().read().entries.at("overwritten").state, results::Entry::State::kLost);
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
  write(there_ / "next", "later");
  fs::rename(there_ / "next", there_ / "file");
  collect();
  EXPECT_EQ(read_file(here_ / "file"), "later");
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
  collect(false);
  EXPECT_EQ(read_file(here_ / "table"), large_);

  on_offer_ = [&] { std::fstream(there_ / "table") << "head"; };
  on_part_ = [&](int part) {
    std::fstream(there_ / "table") << ++edition_;
    return append(part);
  };
  try_to_collect(false);
  EXPECT_NE(failure_, "");
  EXPECT_EQ(read_file(here_ / "table"), large_);
}

TEST_F(CollectTest, AFileThatIsStillBeingRewrittenAtTheEndIsAFailure) {
  write(there_ / "file", large_);
  on_offer_ = [&] { write(there_ / "file", "y" + large_); };
  on_part_ = [&](int) {
    write(there_ / "file", std::to_string(++edition_) + large_);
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

TEST_F(CollectTest, AClosedFolderAmongLinkedInputsIsNoFailure) {
  const OrdinaryUser user(top_, 65534);
  order_.collect = top_ / "own";
  fs::remove(here_);
  fs::create_directories(top_ / "inputs/closed");
  fs::permissions(top_ / "inputs/closed", fs::perms::none);
  begin_run(1);
  fs::create_symlink("../inputs", top_ / "own/inputs");
  try_to_collect();
  fs::permissions(top_ / "inputs/closed", fs::perms::owner_all);
  EXPECT_EQ(failure_, "");
}

TEST_F(CollectTest, BehindALinkThatLeadsOutOnlyWhatTheJobWroteIsSent) {
  write(top_ / "inputs/terrain", "input");
  begin_run(2);
  write(top_ / "inputs/index", "of the job's first run");
  collect();
  begin_run(2);
  fs::create_symlink("../inputs", there_ / "inputs");
  hear(there_ / "inputs");
  collect();
  EXPECT_THAT(collected(), ElementsAre("inputs/index"));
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
  hear(there_ / "best");
  collect();
  EXPECT_EQ(read_file(here_ / "best"), "A");
}

TEST_F(CollectTest, AnotherUserCanCollectWithTheSameFolders) {
  if (::geteuid() != 0) GTEST_SKIP() << "being two users takes root";
  write(there_ / "first", "");
  collect();
  for (const fs::path& folder : {here_, there_}) fs::permissions(folder, fs::perms::all);
  const OrdinaryUser user(top_, 4242);
  begin_run(2);
  write(there_ / "second", "");
  collect();
  EXPECT_THAT(collected(), ElementsAre("first", "second"));
}

TEST_F(CollectTest, WhatALostLauncherLeftIsRemoved) {
  for (const char* job : {"lost", "live"}) fs::create_directories(there_ / job);
  const std::string lost = mark_folder(here_, there_ / "lost");
  const std::string live = mark_folder(here_, there_ / "live");
  for (const std::string& name : {lost, live}) write(here_ / "a" / draft_name(name + "-m0"), "");
  const std::string next = mark_folder(here_, there_ / "lost");
  EXPECT_THAT(collected(), testing::UnorderedElementsAre(live, next, "a/.draft-" + live + "-m0"));
}

TEST_F(CollectTest, SendsAgainOnlyWhatTheLauncherLacks) {
  write(there_ / "older", "old");
  collect(false);
  for (const char* name : {"gone", "older", "rounded", "kept"}) write(there_ / name, "newer");
  collect();
  fs::remove(here_ / "gone");
  write(here_ / "older", "old");
  write(here_ / "rounded", "newer", 1h);
  EXPECT_EQ(collect(), 2);
  for (const char* name : {"gone", "older"}) EXPECT_EQ(read_file(here_ / name), "newer");
}

TEST_F(CollectTest, EachEditThatALaterVersionReplacesIsKept) {
  write(there_ / "file", "result");
  collect();
  for (const std::string edit : {"first edit", "second edit"}) {
    write(here_ / "file", edit, 1h);
    write(there_ / "file", "after the " + edit);
    EXPECT_EQ(collect(), 1);
  }
  ASSERT_THAT(collected(),
              ElementsAre(".polder-replaced-1-file", ".polder-replaced-2-file", "file"));
  EXPECT_EQ(read_file(here_ / ".polder-replaced-1-file"), "first edit");
  EXPECT_EQ(read_file(here_ / ".polder-replaced-2-file"), "second edit");
  EXPECT_EQ(read_file(here_ / "file"), "after the second edit");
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
  killed.receive(FilePart{.name = "half", .bytes = "x", .modes = {0700, 0600}});
  EXPECT_EQ(collected().size(), 1U);
  const FileReceiver successor(order, top_ / "litter");
  EXPECT_THAT(collected(), IsEmpty());
}

}  // namespace
}  // namespace polder::remote
