#include "files/changes/unsynced.hpp"

#include <gtest/gtest.h>
#include <sys/syscall.h>

#include <fstream>

#include "os/files/disk_watch.hpp"

namespace {
thread_local std::function<int()> instead_of_sync;
}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int fsync(int file) {
  return instead_of_sync ? instead_of_sync() : static_cast<int>(::syscall(SYS_fsync, file));
}

namespace polder::changes {
namespace {

class UnsyncedFile : public testing::Test {
 protected:
  UnsyncedFile() {
    std::ofstream(name_) << "a result";
    unsynced_.add(name_);
    unsynced_.add(name_ + "/no/such/file");
  }
  ~UnsyncedFile() override {
    instead_of_sync = nullptr;
    ::unlink(name_.c_str());
  }

  std::string name_ = testing::TempDir() + "polder-unsynced-" + std::to_string(::getpid());
  Unsynced unsynced_;
};

TEST_F(UnsyncedFile, IsLostOnADiskThatHasTurnedReadOnly) {
  instead_of_sync = [] { return errno = EROFS, -1; };
  EXPECT_THROW(unsynced_.sync(), std::system_error);
}

TEST_F(UnsyncedFile, MayLieOnAFileSystemThatHasNoSync) {
  instead_of_sync = [] { return errno = EINVAL, -1; };
  EXPECT_NO_THROW(unsynced_.sync());
}

TEST_F(UnsyncedFile, IsSyncedUnderTheWatch) {
  DiskWatch watch;
  Time now;
  const auto stands = [&] {
    watch.standstill(now += std::chrono::seconds(1));
    return watch.standstill(now += std::chrono::seconds(1)) > Duration();
  };
  int watched = 0;
  instead_of_sync = [&] { return watched += stands() ? 1 : 0, 0; };
  unsynced_.sync(&watch);
  EXPECT_EQ(watched, 2);  // with its folder
  EXPECT_FALSE(stands());
}

}  // namespace
}  // namespace polder::changes
