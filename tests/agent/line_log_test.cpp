#include "agent/output/line_log.hpp"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <numeric>
#include <random>

#include "os/files/files.hpp"

namespace polder {
namespace {

namespace fs = std::filesystem;

constexpr JobId kJob{7};

class LineLogTest : public testing::Test {
 protected:
  LineLogTest() {
    for (const fs::path& folder : {own_, other_, archive_}) fs::create_directories(folder);
  }
  ~LineLogTest() override { fs::remove_all(top_); }

  LineLog open() const { return {{own_, {}}, kJob}; }
  void print(LineLog& log, std::uint64_t byte, std::string_view lines, std::uint64_t run = 1) {
    EXPECT_TRUE(log.print({kJob, run, byte}, lines, write_));
  }

  const WriteLines write_ = [this](std::string_view text, const LineSink::OnPiece&) {
    return !(printed_ += text).empty();
  };
  const fs::path top_ = testing::TempDir() + "polder-lines-" + std::to_string(::getpid());
  const fs::path own_ = top_ / "own";
  const fs::path other_ = top_ / "other";
  const fs::path archive_ = top_ / "archive";
  const fs::path mark_ = own_ / ".polder-printed-0000000000000007";
  std::string printed_;
};

TEST_F(LineLogTest, LinesBehindAGapWaitForItAlsoInALaterRun) {
  LineLog first = open();
  first.begin(1);
  print(first, 8, "e\n");
  print(first, 0, "a\n");
  print(first, 4, "c\n");
  print(first, 4, "c\nd\n");
  EXPECT_EQ(printed_, "a\n");
  LineLog later = open();
  print(later, 0, "a\nb\n");
  EXPECT_EQ(printed_, "a\nb\nc\nd\ne\n");
  EXPECT_FALSE(later.holds_lines() || later.take_gaps());
}

TEST_F(LineLogTest, ADamagedMarkHidesNoLines) {
  LineLog first = open();
  first.begin(1);
  print(first, 0, "a\n");
  std::string bytes = read_file(mark_);
  bytes[34 + sizeof(std::uint64_t)] = 'x';  // in the end of the first stretch
  write_durably(mark_, bytes);
  LineLog second = open();
  print(second, 2, "b\n");
  write_durably(mark_, std::string(100, 'x'));
  LineLog third = open();
  print(third, 4, "c\n");
  EXPECT_EQ(printed_, "a\nb\nc\n");
}

TEST_F(LineLogTest, AMarkWithNoChecksumIsRead) {
  const std::array<std::uint64_t, 3 + 3 * 64> of_0_4{0, 0, 1, 1, 0, 2};
  write_durably(mark_, {reinterpret_cast<const char*>(of_0_4.data()), sizeof of_0_4});
  LineLog log = open();
  print(log, 0, "a\nb\n");
  EXPECT_EQ(printed_, "b\n");
}

TEST_F(LineLogTest, ARunWithNoMarkBeginsWithItsEarliestLines) {
  LineLog log = open();
  log.hold({kJob, 1, 6}, "d\n");
  log.hold({kJob, 1, 2}, "");
  log.hold({kJob, 1, 4}, "c\n");
  EXPECT_EQ(printed_, "");
  log.catch_up(write_);
  EXPECT_FALSE(log.take_gaps());
  print(log, 2, "b\nc\n");
  EXPECT_EQ(printed_, "c\nd\n");
  EXPECT_EQ(read_file(own_ / "unread-output"), "b\n");
}

TEST_F(LineLogTest, AGapIsKnownInLaterRuns) {
  LineLog first = open();
  print(first, 0, "a\n");
  print(first, 4, "c\n");
  first.catch_up(write_, LineLog::kAllRuns);
  EXPECT_EQ(printed_, "a\nc\n");
  EXPECT_TRUE(open().take_gaps());
  EXPECT_FALSE(open().take_gaps());
  first.forget_mark();
  EXPECT_TRUE(fs::is_empty(own_));
}

TEST_F(LineLogTest, MissingLastLinesAreAGapAndGoAsideIfTheyComeAfterALaterRuns) {
  LineLog log = open();
  print(log, 0, "a\n");
  log.hold({kJob, 1, 4}, "");
  log.begin(2);
  EXPECT_TRUE(log.holds_lines(2));
  log.catch_up(write_, 2);
  print(log, 0, "c\n", 2);
  EXPECT_TRUE(log.take_gaps());
  log.hold({kJob, 1, 0}, "a\nb\n");
  log.catch_up(write_);
  EXPECT_EQ(printed_, "a\nc\n");
  EXPECT_EQ(read_file(own_ / "unread-output"), "b\n");
}

TEST_F(LineLogTest, PrintersInOtherFoldersShareTheArchivesMark) {
  ASSERT_FALSE(hold_lines(archive_, {kJob, 1, 2}, "b\nc\n"));
  ASSERT_FALSE(hold_lines(other_, {kJob, 1, 2}, "b\nc\nd\n"));
  LineLog({own_, archive_}, kJob).catch_up(write_);
  LineLog({other_, archive_}, kJob).catch_up(write_);
  EXPECT_EQ(printed_, "b\nc\nd\n");
  EXPECT_TRUE(held_lines(archive_).empty() && held_lines(other_).empty());
}

TEST_F(LineLogTest, AnotherJobsLinesAreNeverPrinted) {
  ASSERT_FALSE(hold_lines(own_, {JobId{3}, 1, 0}, "old\n"));
  LineLog log = open();
  print(log, 0, "a\n");
  EXPECT_TRUE(log.set_other_jobs_aside());
  EXPECT_FALSE(log.set_other_jobs_aside());
  print(log, 0, "a\n");
  EXPECT_EQ(printed_, "a\n");
  EXPECT_EQ(read_file(own_ / "unread-output"), "old\n");
}

TEST_F(LineLogTest, StretchesThatOverlapComeOnceInAnyOrder) {
  constexpr std::size_t kLines = 20;
  std::string all;
  for (std::size_t line = 0; line < kLines; ++line)
    all.append(1, static_cast<char>('a' + line)).push_back('\n');
  std::mt19937 random(1);
  for (std::uint64_t run = 1; run <= 10; ++run) {
    std::vector<std::size_t> starts(kLines);
    std::iota(starts.begin(), starts.end(), 0);
    std::ranges::shuffle(starts, random);
    open().begin(run);
    for (const std::size_t line : starts) {
      LineLog log = open();
      print(log, 2 * line, all.substr(2 * line, 2 + 2 * (random() % 4)), run);
    }
    EXPECT_EQ(std::exchange(printed_, ""), all);
  }
}

TEST_F(LineLogTest, LinesComeOnceAlthoughTheMarkCannotBeWritten) {
  LineLog log = open();
  log.begin(1);
  rlimit usual{};
  ::getrlimit(RLIMIT_FSIZE, &usual);
  const rlimit none{0, usual.rlim_max};
  const auto handler = std::signal(SIGXFSZ, SIG_IGN);
  ::setrlimit(RLIMIT_FSIZE, &none);
  print(log, 0, "a\n");
  print(log, 0, "a\nb\n");
  ::setrlimit(RLIMIT_FSIZE, &usual);
  std::ignore = std::signal(SIGXFSZ, handler);
  print(log, 4, "c\n");
  EXPECT_EQ(printed_, "a\nb\nc\n");
  EXPECT_FALSE(log.take_gaps() || log.holds_lines());
}

}  // namespace
}  // namespace polder
