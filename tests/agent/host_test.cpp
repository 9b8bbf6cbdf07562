#include "agent/host.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

namespace polder {
namespace {

namespace fs = std::filesystem;

TEST(AvailableMemory, IsTheRoomUnderTheLowerLimitAndAllThatTheKernelCanReclaim) {
  const fs::path root = testing::TempDir() + "polder-memory-" + std::to_string(::getpid());
  const fs::path group = root / "sys/fs/cgroup/job";
  fs::create_directories(group);
  fs::create_directories(root / "proc/self");
  std::ofstream(root / "proc/meminfo") << "MemAvailable: 1000 kB\n";
  std::ofstream(root / "proc/self/cgroup") << "0::/job\n";
  std::ofstream(group / "memory.max") << "9000\n";
  std::ofstream(group / "memory.high") << "max\n";
  std::ofstream(group / "memory.current") << "8000\n";
  std::ofstream(group / "memory.stat")
      << "inactive_file 1\nactive_file 20\nslab_reclaimable 300\nslab_unreclaimable 4000\n";
  EXPECT_EQ(available_memory_bytes(root), 1321);
  std::ofstream(group / "memory.high") << "8000\n";
  EXPECT_EQ(available_memory_bytes(root), 321);
  fs::remove_all(root);
}

}  // namespace
}  // namespace polder
