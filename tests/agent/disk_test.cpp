#include "agent/disk/disk.hpp"

#include <gmock/gmock.h>

#include <fstream>
#include <future>

#include "agent/output/report.hpp"
#include "model/codec.hpp"
#include "model/snapshot.hpp"
#include "os/files/directory_lock.hpp"
#include "os/files/files.hpp"

namespace polder {
namespace {

namespace fs = std::filesystem;

SaveFile save_at(std::uint64_t superstep) {
  const Position position{{{.superstep = Superstep{superstep}}}};
  return {JobId{7}, Seat{1}, {{kJobLevel, Superstep{superstep}}, position}};
}

Frame image() { return encode(to_blob(std::vector(3 * kMaxPieceBytes, std::byte{5}))); }

class DiskTest : public testing::Test {
 protected:
  ~DiskTest() override { fs::remove_all(directory_); }

  // Does something to a fresh Disk, as a new agent would, and returns the answers.
  std::vector<Input> with_disk(const std::function<void(Disk&)>& action) {
    asio::io_context loop;
    std::vector<Input> answers;
    Disk disk(loop, directory_, heap(), [&](Input input) { answers.push_back(std::move(input)); });
    action(disk);
    disk.finish();
    loop.run();
    return answers;
  }

  std::vector<SaveFile> verified() {
    Volunteer self;
    with_disk([&](Disk& disk) { disk.offer_to(self); });
    return self.files;
  }

  const fs::path directory_ = testing::TempDir() + "polder-disk-" + std::to_string(::getpid());
};

TEST_F(DiskTest, SpilledPiecesReadTheSameAndLeaveNoFile) {
  Blob pieces = to_blob(std::vector(kMaxPieceBytes + 3, std::byte{5}));
  pieces.push_back(to_blob(std::vector(kPageBytes, std::byte{6})).front());
  const auto answers = with_disk([&](Disk& disk) { disk.perform(effect::Spill{Seat{1}, pieces}); });
  const Blob& copies = std::get<input::Spilled>(answers.at(0)).copies;
  EXPECT_EQ(to_bytes(copies), to_bytes(pieces));
  EXPECT_TRUE(std::ranges::all_of(copies, &Buffer::is_on_disk));
  EXPECT_TRUE(fs::is_empty(directory_ / "saves"));
}

TEST_F(DiskTest, KeepsEveryFieldOfARecordAndArgumentsOfAnyBytes) {
  const DiskRecord record{JobId{~std::uint64_t{0}},
                          2,
                          {{"arguments", "caf\xe9"}},
                          {Seat{3}},
                          Superstep{4},
                          Round{5},
                          true,
                          6,
                          7,
                          {{1, 2, 3}, {MachineId{8}}, {MachineId{9}}},
                          {MachineId{8}},
                          {JobId{10}},
                          {11,
                           12,
                           Superstep{13},
                           Round{14},
                           true,
                           {{15, Superstep{16}, true, Round{17}}},
                           {{18, {Superstep{19}, true}}}}};
  with_disk([&](Disk& disk) { disk.perform(effect::WriteRecord{record}); });
  EXPECT_EQ(read_record(directory_).record, record);
}

TEST_F(DiskTest, KeepsNamedEntriesOfAnyBytes) {
  const DiskRecord record{.entries = {{"a.b", {3, {'\xff', '\0', 'x'}}}}};
  with_disk([&](Disk& disk) { disk.perform(effect::WriteRecord{record}); });
  EXPECT_EQ(read_record(directory_).record, record);
}

TEST_F(DiskTest, SaysWhichRecordItHasWritten) {
  const DiskRecord record{.job = JobId{7}, .job_save = Superstep{4}};
  const auto answers = with_disk([&](Disk& disk) { disk.perform(effect::WriteRecord{record}); });
  EXPECT_EQ(std::get<input::RecordWritten>(answers.at(0)).record, record);
}

TEST_F(DiskTest, AnswersInOrder) {
  const auto answers = with_disk([](Disk& disk) {
    disk.perform(effect::WriteFile{save_at(1), image()});
    disk.perform(effect::ReadFile{save_at(1)});
    disk.perform(effect::DeleteFile{save_at(1)});
    disk.perform(effect::ReadFile{save_at(1)});
  });
  ASSERT_EQ(answers.size(), 3);
  EXPECT_EQ(std::get<input::FileWritten>(answers[0]).file, save_at(1));
  EXPECT_EQ(to_bytes(decode<Blob>(std::get<input::FileRead>(answers[1]).image.value())),
            to_bytes(decode<Blob>(image())));
  EXPECT_FALSE(std::get<input::FileRead>(answers[2]).image);
}

TEST_F(DiskTest, VerifiesAFileThatItReadsInPlace) {
  const effect::ReadFile read{save_at(1), true};
  const auto answers = with_disk([&](Disk& disk) {
    disk.perform(effect::WriteFile{save_at(1), image()});
    disk.perform(read);
  });
  const Frame frame = std::get<input::FileRead>(answers.at(1)).image.value();
  EXPECT_TRUE(std::ranges::all_of(frame.attachments, &Buffer::is_on_disk));
  EXPECT_EQ(to_bytes(decode<Blob>(frame)), to_bytes(decode<Blob>(image())));

  std::fstream(fs::directory_iterator(directory_ / "saves")->path()).seekp(kMaxPieceBytes).put(6);
  EXPECT_FALSE(
      std::get<input::FileRead>(with_disk([&](Disk& disk) { disk.perform(read); }).at(0)).image);
}

TEST_F(DiskTest, DoesNotOfferACorruptFileOrDeleteIt) {
  with_disk([](Disk& disk) { disk.perform(effect::WriteFile{save_at(1), image()}); });
  EXPECT_EQ(verified(), std::vector{save_at(1)});
  const fs::path path = *fs::directory_iterator(directory_ / "saves");
  std::fstream(path).seekp(kMaxPieceBytes).put(6);
  EXPECT_TRUE(verified().empty());
  EXPECT_TRUE(fs::exists(path));
}

TEST_F(DiskTest, KeepsFilesSetAsideUntilThereIsANewerJobSave) {
  with_disk([](Disk& disk) { disk.perform(effect::WriteFile{save_at(4), image()}); });
  for (const std::uint64_t newest : {4, 5}) {
    const DiskRecord record{.job = JobId{7}, .job_save = Superstep{newest}};
    with_disk([&](Disk& disk) {
      disk.set_files_aside();
      disk.perform(effect::WriteRecord{record});
    });
    EXPECT_EQ(read_record(directory_).record, record);
    EXPECT_EQ(verified().size(), newest == 4 ? 1 : 0);
  }
}

TEST_F(DiskTest, RecordsTheFinishWhileTheArchiveHangs) {
  const DiskRecord running{.job = JobId{7}, .fingerprint = {{"program", "a"}}};
  DiskRecord finished = running;
  finished.finished = true;
  std::promise<void> archive;
  const RecordGuard guard{[answer = archive.get_future().share()](auto&) { answer.wait(); }};
  with_disk([&](Disk& disk) {
    disk.perform(effect::WriteRecord{running}, guard);
    disk.perform(effect::WriteRecord{finished}, guard);
    finished.printed = finished.last_line = Round{9};
    disk.note_printed(finished.printed);
    EXPECT_EQ(read_record(directory_).record, finished);
    archive.set_value();
  });
  EXPECT_EQ(read_record(directory_).record, finished);
}

TEST_F(DiskTest, LetsAJobRunAgainThatFinishedWithoutLoggingItsInputs) {
  const auto fail = [](auto&) { throw std::system_error(ENOSPC, std::generic_category()); };
  with_disk([&](Disk& disk) {
    const DiskRecord finished{.job = JobId{7}, .fingerprint = {{"program", "a"}}, .finished = true};
    disk.perform(effect::WriteRecord{finished}, {fail, fail});
    disk.note_printed({});
  });
  EXPECT_EQ(read_record(directory_).record, (DiskRecord{.job = JobId{7}, .finished = true}));
}

TEST_F(DiskTest, RefusesTheRecordOfAnotherReleaseAndNamesACorruptOne) {
  constexpr std::size_t kVersionAt = 8;  // see docs/formats.md
  constexpr std::size_t kChecksumAt = 88;
  with_disk([](Disk& disk) { disk.perform(effect::WriteRecord{}); });
  std::string content = read_file(directory_ / kRecordFile);
  ++content[kVersionAt];
  write_durably(directory_ / kRecordFile, content);
  EXPECT_FALSE(read_record(directory_).record);
  EXPECT_TRUE(read_record(directory_).loss.ends_with("record: it is corrupt"));

  const Digest checksum = digest_of(std::as_bytes(std::span(content).first(kChecksumAt)));
  std::memcpy(&content[kChecksumAt], &checksum, sizeof checksum);
  write_durably(directory_ / kRecordFile, content);
  EXPECT_THROW(read_record(directory_), UsageError);
}

TEST_F(DiskTest, ReportsAWriteThatFails) {
  const auto answers = with_disk([&](Disk& disk) {
    fs::remove_all(directory_);
    disk.perform(effect::WriteFile{save_at(1), image()});
  });
  ASSERT_EQ(answers.size(), 1);
  EXPECT_TRUE(std::holds_alternative<input::DiskFailed>(answers[0]));
}

TEST_F(DiskTest, ACorruptReportIsNoReport) {
  fs::create_directories(directory_);
  ASSERT_TRUE(write_report(directory_, {.pid = 811}));
  EXPECT_EQ(read_report(directory_).value().pid, 811);
  std::fstream(directory_ / "status").seekp(sizeof(Digest) + 4).put(0);
  EXPECT_FALSE(read_report(directory_));
}

TEST_F(DiskTest, NoOtherUserCanOpenALock) {
  fs::create_directories(directory_);
  std::ofstream(directory_ / kLockFile).close();
  fs::permissions(directory_ / kLockFile, fs::perms::others_read, fs::perm_options::add);
  const DirectoryLock lock(directory_);
  EXPECT_EQ(fs::status(directory_ / kLockFile).permissions(),
            fs::perms::owner_read | fs::perms::owner_write);
}

TEST_F(DiskTest, AnArchiveKeepsItsRecordFromAnOlderRootOrRun) {
  const SaveFolder disk(directory_ / "disk");
  const auto follow = [&](std::uint64_t run, std::uint64_t job_save) {
    const DiskRecord record{
        .job = JobId{7}, .run = run, .seats = {Seat{0}}, .job_save = Superstep{job_save}};
    Archive(directory_).follow(record, disk, [](const std::string&) {});
  };
  follow(2, 20);
  follow(2, 10);
  EXPECT_THROW(follow(1, 30), std::system_error);
  EXPECT_EQ(read_record(directory_).record.value().job_save, Superstep{20});
}

TEST_F(DiskTest, AnArchiveNamesAJobSaveOnlyOnceItHasEverySeat) {
  const SaveFolder disk(directory_ / "disk");
  const auto ignore = [](const std::string&) {};
  Archive root(directory_);
  Archive other(directory_);
  DiskRecord record{.job = JobId{7}, .run = 1, .seats = {Seat{1}}, .seat_count = 2};
  other.follow(record, disk, ignore);
  record.seats = {Seat{0}};
  root.follow(record, disk, ignore);
  const auto keep = [](const Archive& archive, std::uint32_t seat, std::uint64_t superstep) {
    archive.keep({JobId{7}, Seat{seat}, save_at(superstep).save, 1, {}, false, 2}, image());
  };
  Superstep named{};
  for (const std::uint64_t superstep : {4, 8}) {
    record.job_save = Superstep{superstep};
    keep(root, 0, superstep);
    EXPECT_THAT(root.follow(record, disk, ignore), testing::HasSubstr("has not received seat 1"));
    EXPECT_EQ(read_record(directory_).record.value().job_save, named);
    keep(other, 1, superstep);
    EXPECT_EQ(root.follow(record, disk, ignore), "");
    EXPECT_EQ(named = read_record(directory_).record.value().job_save, record.job_save);
    EXPECT_EQ(SaveFolder(directory_).labelled_files().files.size(), 2);
  }
}

TEST_F(DiskTest, AskingWhetherALockIsHeldDoesNotReleaseIt) {
  {
    const DirectoryLock lock(directory_);
    EXPECT_TRUE(DirectoryLock::is_held(directory_));
    EXPECT_TRUE(DirectoryLock::is_held(directory_));
  }
  EXPECT_FALSE(DirectoryLock::is_held(directory_));
}

}  // namespace
}  // namespace polder
