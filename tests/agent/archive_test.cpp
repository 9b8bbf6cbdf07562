#include "agent/disk/archive.hpp"

#include <gmock/gmock.h>
#include <unistd.h>

#include <atomic>
#include <future>
#include <latch>
#include <list>
#include <thread>

#include "agent/disk/archive_claim.hpp"
#include "agent/disk/stored_form.hpp"
#include "os/files/files.hpp"

namespace polder {
namespace {

namespace fs = std::filesystem;

constexpr JobId kJob{7};

// Run 1 has had two seats, and has archived job save 4.
class ArchiveTest : public testing::Test {
 protected:
  ArchiveTest() {
    follow();
    for (const std::uint32_t seat : {0, 1}) keep(seat, 4);
    record_.job_save = Superstep{4};
    follow();
  }
  ~ArchiveTest() override {
    archive_.reset();
    fs::remove_all(directory_);
  }

  std::string follow() {
    return archive_->follow(record_, SaveFolder(directory_ / "disk"), [](const std::string&) {});
  }
  void keep(std::uint32_t seat, std::uint64_t superstep, std::size_t seat_count = 2) {
    const Save line{{kJobLevel, Superstep{superstep}}, {{{.superstep = Superstep{superstep}}}}};
    archive_->keep({kJob, Seat{seat}, line, 1, {}, false, seat_count}, {"image", {}});
  }
  std::string resume_from(std::uint64_t superstep) {
    const Superstep origin{superstep};
    archive_.emplace(directory_);
    record_.run = 2;
    record_.job_save = origin;
    record_.link = {.parent = 1,
                    .superstep = origin,
                    .sources = {{1, origin}},
                    .followed = {{1, {origin, true}}}};
    return follow();
  }
  std::size_t file_count() const { return SaveFolder(directory_).labelled_files().files.size(); }

  const fs::path directory_ = testing::TempDir() + "polder-archive-" + std::to_string(::getpid());
  std::optional<Archive> archive_{directory_};
  DiskRecord record_{.job = kJob, .run = 1, .seats = {Seat{0}, Seat{1}}, .seat_count = 2};
};

TEST_F(ArchiveTest, AResumeClearsAwayATornSave) {
  keep(0, 8);
  EXPECT_EQ(resume_from(4), "");
  EXPECT_EQ(file_count(), 2);
}

TEST_F(ArchiveTest, OnlyADraftOfAnOutdatedSaveMayVanish) {
  const auto keep_until_a_draft_vanishes = [&](std::uint64_t superstep) {
    std::atomic<bool> has_vanished = false;
    const std::jthread root([&](const std::stop_token& done) {
      while (!done.stop_requested() && !has_vanished) {
        for (const fs::path& path : list_directory(SaveFolder(directory_).path())) {
          std::error_code gone;
          if (path.extension().native().starts_with(".draft-") && fs::remove(path, gone))
            has_vanished = true;
        }
      }
    });
    while (!has_vanished) keep(0, superstep);
  };
  EXPECT_NO_THROW(keep_until_a_draft_vanishes(2));
  EXPECT_THROW(keep_until_a_draft_vanishes(8), std::system_error);
}

TEST_F(ArchiveTest, AResumeNamesItsOriginOnlyOnceThatIsHere) {
  keep(0, 8);
  EXPECT_THAT(resume_from(8), testing::HasSubstr("has not received seat 1"));
  EXPECT_EQ(read_record(directory_).record.value().job_save, Superstep{4});
  keep(1, 8);
  EXPECT_EQ(follow(), "");
  EXPECT_EQ(read_record(directory_).record.value().job_save, Superstep{8});
}

TEST_F(ArchiveTest, ASaveIsNotKeptAgainForOtherSeats) {
  record_.seats = {Seat{0}};
  record_.seat_count = 1;
  EXPECT_EQ(resume_from(4), "");
  keep(0, 4, 1);
  EXPECT_EQ(file_count(), 2);
}

TEST_F(ArchiveTest, ARecordOfAnOldFormatCanBeReadWhileTheRootReplacesIt) {
  archive_.reset();
  const fs::path old = fs::path(FIXTURES) / "format-1-b48aecc/archive/record";
  const fs::path path = directory_ / "shared";
  for (int round = 0; round < 300; ++round) {
    fs::copy_file(old, path, fs::copy_options::overwrite_existing);
    fs::copy_file(directory_ / kRecordFile, directory_ / "draft");
    const std::jthread root([&] {
      std::this_thread::sleep_for(std::chrono::microseconds(round));
      fs::rename(directory_ / "draft", path);
    });
    while (read_record_file(path).job != kJob) continue;
    ASSERT_EQ(read_record_file(path), record_);
  }
}

TEST_F(ArchiveTest, OneOfManyClaimsWins) {
  archive_.reset();
  std::list<ArchiveClaim> claims;
  std::latch start(8);
  std::vector<std::future<bool>> answers;
  while (claims.size() < 8) claims.emplace_back(directory_);
  for (ArchiveClaim& claim : claims) {
    answers.push_back(std::async(std::launch::async, [&] {
      start.arrive_and_wait();
      return claim.try_take();
    }));
  }
  EXPECT_EQ(std::ranges::count_if(answers, [](auto& answer) { return answer.get(); }), 1);
}

TEST_F(ArchiveTest, AClaimFailsOnceARunHasComeAndGone) {
  archive_.reset();
  ArchiveClaim early(directory_);
  resume_from(4);
  archive_.reset();
  EXPECT_FALSE(early.try_take());
  EXPECT_TRUE(ArchiveClaim(directory_).try_take());
  EXPECT_TRUE(ArchiveClaim(directory_).try_take()) << "the last came to no run";
}

}  // namespace
}  // namespace polder
