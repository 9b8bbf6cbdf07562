#include "agent/output/cause_files.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include "agent/disk/folder.hpp"

namespace polder {
namespace {

namespace fs = std::filesystem;
using Mode = effect::WriteCauses::Mode;

// With one value in each of the supersteps [from, until).
CauseLog log_of(std::uint64_t run, std::uint64_t from, std::uint64_t until) {
  CauseLog log{JobId{1}, run, Round{until}, {{Pod{0}, {from, until}}}};
  for (std::uint64_t step = from; step < until; ++step)
    log.pods[Pod{0}].add(Rank{2}, {{{.superstep = Superstep{step}}}}, std::to_string(step));
  return log;
}

class CauseFilesTest : public testing::Test {
 protected:
  ~CauseFilesTest() override { fs::remove_all(disk_); }

  void write(Mode mode, CauseLog log, std::uint64_t writer = 1) const {
    write_causes(disk_, MachineId{writer}, {mode, std::move(log)});
  }
  std::vector<CauseLog> read() const {
    std::vector<CauseLog> logs;
    read_causes(disk_, logs);
    std::ranges::sort(logs, {}, &CauseLog::run);
    return logs;
  }

  const fs::path disk_ = testing::TempDir() + "polder-causes-" + std::to_string(::getpid());
};

TEST_F(CauseFilesTest, AFileThatIsCutAnywhereGivesItsWholeParts) {
  write(Mode::kBegin, log_of(7, 0, 2));
  const fs::path file = list_directory(disk_ / kCausesFolder).at(0);
  const std::uintmax_t first = fs::file_size(file);
  write(Mode::kAppend, log_of(7, 2, 5));
  EXPECT_EQ(read(), std::vector{log_of(7, 0, 5)});
  for (std::uintmax_t size = fs::file_size(file); size-- > 0;) {
    fs::resize_file(file, size);
    EXPECT_EQ(read(), size < first ? std::vector<CauseLog>() : std::vector{log_of(7, 0, 2)});
  }
}

TEST_F(CauseFilesTest, ANewRootLeavesTheLongerLogOfTheLastUntilAJobSave) {
  write(Mode::kBegin, log_of(7, 0, 5));
  write(Mode::kBegin, log_of(7, 0, 2), 2);
  EXPECT_EQ(read(), std::vector{log_of(7, 0, 5)});
  write(Mode::kReplace, log_of(7, 0, 3), 2);
  EXPECT_EQ(read(), std::vector{log_of(7, 0, 3)});
}

TEST_F(CauseFilesTest, ARunRemovesEarlierRunsLogsAndNoLaterOnes) {
  write(Mode::kBegin, log_of(7, 0, 1));
  write(Mode::kBegin, log_of(8, 0, 2));
  EXPECT_EQ(read(), std::vector{log_of(8, 0, 2)});
  write(Mode::kReplace, log_of(7, 0, 3));
  EXPECT_EQ(read(), (std::vector{log_of(7, 0, 3), log_of(8, 0, 2)}));
  write(Mode::kErase, {JobId{1}, 8});
  EXPECT_TRUE(fs::is_empty(disk_));
}

TEST_F(CauseFilesTest, ARootThatWakesLeavesItsSuccessorsLog) {
  const auto write_as_root = [&](std::uint32_t view, Mode mode, CauseLog log) {
    write_causes(disk_, MachineId{9 - view}, {mode, std::move(log)}, ViewNumber{view});
  };
  write_as_root(1, Mode::kBegin, log_of(7, 0, 5));
  write_as_root(0, Mode::kReplace, log_of(7, 0, 2));
  EXPECT_EQ(read(), std::vector{log_of(7, 0, 5)});
  write_as_root(1, Mode::kReplace, log_of(7, 0, 6));
  EXPECT_EQ(list_directory(disk_ / kCausesFolder).size(), 1);
}

TEST_F(CauseFilesTest, ARunLeavesTheLogOfOneThatItHasNotSeen) {
  for (const std::uint64_t digest : {1, 2})
    write(Mode::kBegin, log_of(run_after(1, digest << 60), 0, 1));
  EXPECT_EQ(read().size(), 2);
}

}  // namespace
}  // namespace polder
