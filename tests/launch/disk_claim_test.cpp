#include "cli/remote/disk_claim.hpp"

#include <gtest/gtest.h>

#include <asio/ip/tcp.hpp>
#include <fstream>

#include "agent/disk/stored_form.hpp"
#include "agent/fingerprint.hpp"
#include "agent/output/receipt.hpp"
#include "cli/remote/adoption.hpp"
#include "cli/remote/lines/streams.hpp"
#include "model/errors.hpp"
#include "os/files/directory_lock.hpp"
#include "os/files/files.hpp"

namespace polder::remote {
namespace {

namespace fs = std::filesystem;

class Disks : public testing::Test {
 protected:
  ~Disks() override { fs::remove_all(scratch_); }

  std::string claim(const std::string& run, const std::string& machine,
                    const std::string& owner = ".") const {
    return claim_disk(scratch_, {owner, run, machine}).filename();
  }

  static DiskRecord saved_job() {
    return {.job = JobId{7},
            .fingerprint = fingerprint_of({"true"}, {.shape = Shape::parse("3")}),
            .job_save = Superstep{1},
            .voters = {.present = {MachineId{1}}},
            .ids = {MachineId{1}}};
  }

  // What a launcher makes of this host's disks.
  std::optional<JobId> adopt(const std::string& owner,
                             std::vector<std::string> program = {"true"}) const {
    RunOptions options;
    options.shape = "3";
    options.program = std::move(program);
    options.directory = scratch_ / owner;
    options.scratch = scratch_;
    options.host_file = host_file_;
    const std::optional<SeenJob> job = job_to_adopt(survey_scratch(scratch_), options);
    return job ? std::optional(job->record().job) : std::nullopt;
  }

  fs::path host_file_ = "hosts";
  const fs::path scratch_ = testing::TempDir() + "polder-disks-" + std::to_string(::getpid());
};

TEST_F(Disks, AreNeverSharedEvenIfNoHostSeesAnothersLocks) {
  EXPECT_EQ(claim("first", "a/0"), "disk0");
  EXPECT_EQ(claim("first", "b/0"), "disk1");
  EXPECT_EQ(claim("first", "b/0"), "disk1");
  EXPECT_EQ(claim("second", "c/0"), "disk0");
  EXPECT_EQ(claim("second", "a/0"), "disk1");
}

TEST_F(Disks, StayWithTheirJobUntilItHasFinished) {
  EXPECT_EQ(claim("first", "a", owner_name(scratch_ / "one", scratch_)), "disk0");
  EXPECT_EQ(claim("second", "a", "two"), "disk1");
  EXPECT_EQ(claim("third", "a", "two"), "disk1");

  fs::create_directories(scratch_ / "disk0/saves");
  std::ofstream(scratch_ / "disk0/saves/job-0000000000000007-superstep-1-seat-0").close();
  write_record_file(scratch_ / "disk0/record", saved_job());
  EXPECT_THROW(adopt("one, renamed"), UsageError);
  EXPECT_EQ(adopt("one"), JobId{7});
  EXPECT_EQ(adopt("four", {"true", "other"}), std::nullopt);
  EXPECT_EQ(claim("fourth", "a", "four"), "disk2");
  write_record_file(scratch_ / "disk0/record", {.finished = true});
  EXPECT_EQ(claim("fifth", "a", "three"), "disk0");
  EXPECT_FALSE(fs::exists(scratch_ / "disk0/record"));
}

TEST_F(Disks, ShowAFinishedJobToItsOwnerAfterOthersHaveUsedThem) {
  const fs::path first = scratch_ / claim("first", "a", "monday");
  DiskRecord finished = saved_job();
  finished.finished = true;
  write_record_file(first / "record", finished);
  const std::string record = read_file(first / "record");
  fs::create_directory(first / "ledgers");
  std::ofstream(first / "ledgers/inputs-of-7") << "rain";
  EXPECT_EQ(claim("second", "a", "tuesday"), "disk0");
  fs::remove_all(first / "ledgers");
  EXPECT_FALSE(fs::exists(scratch_ / claim("third", "a", "wednesday") / "record"));
  const fs::path again = scratch_ / claim("fourth", "a", "monday");
  EXPECT_EQ(read_file(again / "record"), record);
  EXPECT_EQ(read_file(again / "ledgers/inputs-of-7"), "rain");
}

TEST(SharedPorts, LeaveOutThoseThatSomebodyListensOn) {
  asio::io_context loop;
  const asio::ip::tcp::acceptor listener(loop, {asio::ip::address_v4::loopback(), 0});
  EXPECT_TRUE(listening_ports().contains(listener.local_endpoint().port()));
  const std::uint16_t first = free_port_block(5, 2, {});
  EXPECT_NE(free_port_block(5 + 96, 2, {}), first);
  EXPECT_EQ(free_port_block(5, 2, {static_cast<std::uint16_t>(first + 8)}), first);
  EXPECT_EQ(free_port_block(5, 2, {static_cast<std::uint16_t>(first + 7)}), first - 8);
}

TEST_F(Disks, GoToANewDirOnlyIfNothingLeavesADoubt) {
  const fs::path disk = scratch_ / claim("first", "a", "one");
  write_record_file(disk / "record", saved_job());
  note_circumstances(disk, circumstances_of({.program = {"true"}}));
  EXPECT_EQ(adopt("two"), JobId{7});
  {
    const DirectoryLock agent(disk);
    EXPECT_THROW(adopt("two"), UsageError);
  }
  const fs::path twin = scratch_ / claim("second", "a", "twin");
  DiskRecord record = saved_job();
  record.job = JobId{8};
  write_record_file(twin / "record", record);
  note_circumstances(twin, circumstances_of({.program = {"true"}}));
  EXPECT_THROW(adopt("two"), UsageError);
  fs::remove_all(twin);
  host_file_.clear();
  EXPECT_THROW(adopt("two"), UsageError) << "under Slurm";
}

TEST_F(Disks, StayWithAFinishedJobUntilItsLinesArePrinted) {
  const fs::path disk = scratch_ / claim("first", "a", "one");
  write_record_file(disk / "record", {.finished = true});
  std::ofstream(disk / "output") << "line\n";
  ReceiptFile::renew(disk, 5);
  EXPECT_EQ(claim("second", "a", "two"), "disk1");
  ReceiptFile(disk).write({.printed_bytes = 5});
  EXPECT_EQ(claim("third", "a", "three"), "disk0");
}

TEST_F(Disks, KeepWhatAProgramWritesPrivate) {
  const fs::path disk = scratch_ / claim("first", "a");
  std::ofstream(disk / "messages").close();
  begin_streams(disk);
  for (const char* name : {"output", "messages"})
    EXPECT_EQ(fs::status(disk / name).permissions(), fs::perms{0600}) << name;
}

TEST_F(Disks, OfOtherUsersArePassedOver) {
  for (const char* machine : {"a", "b", "c"}) {
    const fs::path disk = scratch_ / claim("first", machine, "ann");
    write_record_file(disk / "record", {.finished = true});
    DirectoryLock::try_take(disk);
  }
  fs::permissions(scratch_, fs::perms{01777});
  fs::permissions(scratch_ / "disk0", fs::perms{0700});
  fs::permissions(scratch_ / "disk2", fs::perms{0777});
  if (::seteuid(4242) != 0) GTEST_SKIP() << "it takes root";
  EXPECT_NO_THROW(EXPECT_EQ(claim("second", "a", "bob"), "disk3"));
  EXPECT_EQ(::seteuid(0), 0);
}

TEST_F(Disks, AreNotPassedOverForWhatIsLeftOfAnEarlierRun) {
  EXPECT_EQ(claim("first", "a"), "disk0");
  const DirectoryLock stranger(scratch_ / "disk0/claim");
  EXPECT_EQ(claim("second", "a"), "disk0");
  const DirectoryLock agent(scratch_ / "disk0");
  EXPECT_THROW(claim("third", "a"), UsageError);
}

TEST_F(Disks, OfTheLatestRunsSeatsGoFirst) {
  for (const char* machine : {"a", "b", "c"}) claim("first", machine);
  write_record_file(scratch_ / "disk0/record", {.run = 1, .seats = {Seat{0}}});
  write_record_file(scratch_ / "disk1/record", {.run = 2});
  write_record_file(scratch_ / "disk2/record", {.run = 2, .seats = {Seat{0}}});
  EXPECT_EQ(claim("second", "a"), "disk2");
  EXPECT_EQ(claim("second", "b"), "disk1");
}

TEST_F(Disks, OfTwoHistoriesAreTakenOnlyOnceTheUserHasChosen) {
  for (const char* machine : {"a", "b"}) claim("first", machine);
  for (const std::uint64_t run : {0, 1}) {
    DiskRecord record = saved_job();
    record.run = 2 + run;
    write_record_file(scratch_ / fmt::format("disk{}/record", run), record);
  }
  EXPECT_THROW(claim("second", "a"), UsageError);
  EXPECT_THROW(adopt("."), UsageError);
  EXPECT_EQ(
      claim_disk(scratch_, {.owner = ".", .run = "third", .machine = "a", .intent = {{}, "2"}}),
      scratch_ / "disk0");
}

TEST_F(Disks, WithNoOwnerGoToTheCommandThatRanOnThem) {
  for (const char* machine : {"a", "b"})
    fs::remove(scratch_ / claim("first", machine) / "claim/owner");
  const DiskRecord own = saved_job();
  write_record_file(scratch_ / "disk0/record", {.job_save = Superstep{9}, .finished = true});
  write_record_file(scratch_ / "disk1/record", own);
  EXPECT_EQ(
      claim_disk(scratch_,
                 {.owner = ".", .run = "second", .machine = "a", .intent = {own.fingerprint}}),
      scratch_ / "disk1");
}

TEST_F(Disks, OfTheUsersOwnArePassedOver) {
  fs::create_directories(scratch_ / "disk0");
  std::ofstream(scratch_ / "disk0/key") << "precious";
  EXPECT_EQ(claim("first", "a"), "disk1");
}

}  // namespace
}  // namespace polder::remote
