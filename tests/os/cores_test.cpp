#include "os/process/cores.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

namespace polder {
namespace {

namespace fs = std::filesystem;

class CpuQuota : public testing::Test {
 protected:
  ~CpuQuota() override { fs::remove_all(root_); }

  void put(const fs::path& path, std::string_view content) const {
    fs::create_directories((root_ / path).parent_path());
    std::ofstream(root_ / path) << content;
  }

  const fs::path root_ = testing::TempDir() + "polder-cores-" + std::to_string(::getpid());
};

TEST_F(CpuQuota, IsTheLeastOnTheWayUpInVersion2) {
  put("proc/self/cgroup", "0::/slurm/job/step\n");
  put("sys/fs/cgroup/slurm/job/step/cpu.max", "max 100000\n");
  EXPECT_EQ(cpu_quota(root_), std::nullopt);
  put("sys/fs/cgroup/slurm/job/cpu.max", "250000 100000\n");
  put("sys/fs/cgroup/cpu.max", "800000 100000\n");
  EXPECT_EQ(cpu_quota(root_), 2.5);
}

TEST_F(CpuQuota, IsFoundInVersion1AlsoInsideAContainer) {
  put("proc/self/cgroup", "3:cpuset:/a\n2:cpu,cpuacct:/docker/unseen\n0::/\n");
  put("sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000\n");
  put("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "-1\n");
  EXPECT_EQ(cpu_quota(root_), std::nullopt);
  put("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "200000\n");
  EXPECT_EQ(cpu_quota(root_), 2);
}

}  // namespace
}  // namespace polder
