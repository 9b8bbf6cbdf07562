#include "cli/remote/disk_claim.hpp"

#include <gtest/gtest.h>

#include <fstream>

namespace polder::remote {
namespace {

namespace fs = std::filesystem;

class Disks : public testing::Test {
 protected:
  ~Disks() override { fs::remove_all(scratch_); }

  // The lock is dropped at once, so the next caller sees none, as on another host.
  std::string claim(const std::string& run, const std::string& machine) const {
    return claim_disk(scratch_, run, machine).folder.filename();
  }

  const fs::path scratch_ = testing::TempDir() + "polder-disks-" + std::to_string(::getpid());
};

TEST_F(Disks, AreNeverSharedEvenIfNoHostSeesAnothersLocks) {
  EXPECT_EQ(claim("first", "a/0"), "disk0");
  EXPECT_EQ(claim("first", "b/0"), "disk1");
  EXPECT_EQ(claim("first", "b/0"), "disk1");
  EXPECT_EQ(claim("second", "c/0"), "disk0");
  EXPECT_EQ(claim("second", "a/0"), "disk1");
}

TEST_F(Disks, OfTheUsersOwnArePassedOver) {
  fs::create_directories(scratch_ / "disk0");
  std::ofstream(scratch_ / "disk0/key") << "precious";
  EXPECT_EQ(claim("first", "a"), "disk1");
}

}  // namespace
}  // namespace polder::remote
