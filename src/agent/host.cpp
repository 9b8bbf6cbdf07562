#include "agent/host.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <limits>
#include <optional>

#include "os/process/control_groups.hpp"

namespace polder {
namespace {

namespace fs = std::filesystem;

std::optional<std::uint64_t> read_number(const fs::path& path) {
  std::uint64_t number = 0;
  if (std::ifstream(path) >> number) return number;
  return std::nullopt;
}

// From a file whose lines each start with a name and a number.
std::optional<std::uint64_t> read_field(const fs::path& path, std::string_view wanted) {
  std::ifstream file(path);
  std::string name;
  for (std::uint64_t number = 0; file >> name >> number; file.ignore(64, '\n')) {
    if (name == wanted) return number;
  }
  return std::nullopt;
}

// The two versions of control groups name the same things differently.
struct MemoryFiles {
  const char* limit;
  const char* usage;
  std::array<std::string_view, 3> cache;  // counted in the usage, but given up on demand
};

constexpr std::array<MemoryFiles, 3> kLimits{{
    {"memory.max", "memory.current", {"inactive_file", "active_file", "slab_reclaimable"}},
    {"memory.high", "memory.current", {"inactive_file", "active_file", "slab_reclaimable"}},
    {"memory.limit_in_bytes",
     "memory.usage_in_bytes",
     {"total_inactive_file", "total_active_file"}},
}};

// The room under a group's limit, or `room` if that is less.
std::uint64_t room_in(const fs::path& group, const MemoryFiles& files, std::uint64_t room) {
  const auto limit = read_number(group / files.limit);
  const auto usage = limit ? read_number(group / files.usage) : std::nullopt;
  if (!usage || *limit >= room + *usage) return room;
  std::uint64_t ceiling = *limit;
  for (const std::string_view field : files.cache)
    ceiling += read_field(group / "memory.stat", field).value_or(0);
  return std::min(room, ceiling - std::min(ceiling, *usage));
}

}  // namespace

std::uint64_t available_memory_bytes(const fs::path& root) {
  constexpr std::uint64_t kUnknownKiB = std::numeric_limits<std::uint32_t>::max();
  std::uint64_t room =
      read_field(root / "proc/meminfo", "MemAvailable:").value_or(kUnknownKiB) * 1024;
  for (const fs::path& group : control_group_folders("memory", root)) {
    for (const MemoryFiles& files : kLimits) room = room_in(group, files, room);
  }
  return room;
}

std::uint64_t private_memory_bytes(pid_t process) {
  std::uint64_t mapped = 0;
  std::uint64_t resident = 0;
  std::uint64_t shared = 0;
  std::ifstream(fmt::format("/proc/{}/statm", process)) >> mapped >> resident >> shared;
  return (resident - shared) * ::getpagesize();
}

std::uint64_t out_of_memory_kills() { return read_field("/proc/vmstat", "oom_kill").value_or(0); }

void offer_to_out_of_memory_killer(pid_t process) {
  std::ofstream(fmt::format("/proc/{}/oom_score_adj", process)) << 1000;
}

ProcessState state_of_process(pid_t process) {
  std::ifstream file(fmt::format("/proc/{}/status", process));
  char letter = 0;
  std::uint64_t pending = 0;
  for (std::string name; file >> name; file.ignore(std::numeric_limits<int>::max(), '\n')) {
    if (name == "State:") file >> letter;
    if (name == "ShdPnd:") file >> std::hex >> pending;
  }
  if (letter == 0) return ProcessState::kUnseen;
  // A SIGKILL shows as pending from the moment that it is sent until the process is reaped.
  if (letter == 'Z' || (pending >> (SIGKILL - 1) & 1) != 0) return ProcessState::kDying;
  return letter == 'T' ? ProcessState::kStopped : ProcessState::kAwake;
}

std::string format_bytes(std::uint64_t bytes) {
  constexpr std::array kUnits{"B", "KiB", "MiB", "GiB", "TiB"};
  auto amount = static_cast<double>(bytes);
  std::size_t unit = 0;
  for (; amount >= 1024 && unit + 1 < kUnits.size(); ++unit) amount /= 1024;
  return fmt::format("{:.{}f} {}", amount, unit > 0 && amount < 10 ? 1 : 0, kUnits.at(unit));
}

}  // namespace polder
