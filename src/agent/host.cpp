#include "agent/host.hpp"

#include <fmt/format.h>

#include <array>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <limits>
#include <optional>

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
struct MemoryController {
  std::string_view marker;  // in /proc/self/cgroup, before the group's path
  const char* mount;
  const char* limit;
  const char* usage;
  std::array<const char*, 2> cache;  // counted in the usage, but given up on demand
};

constexpr std::array<MemoryController, 2> kControllers{{
    {"0::/", "/sys/fs/cgroup", "memory.max", "memory.current", {"inactive_file", "active_file"}},
    {":memory:/",
     "/sys/fs/cgroup/memory",
     "memory.limit_in_bytes",
     "memory.usage_in_bytes",
     {"total_inactive_file", "total_active_file"}},
}};

// The least room under the limits of a group and of those above it, or `room` if that is less.
std::uint64_t room_in(const MemoryController& controller, fs::path group, std::uint64_t room) {
  for (;; group = group.parent_path()) {
    const fs::path folder = controller.mount / group;
    const auto limit = read_number(folder / controller.limit);
    const auto usage = limit ? read_number(folder / controller.usage) : std::nullopt;
    if (usage && *limit < room + *usage) {
      std::uint64_t ceiling = *limit;
      for (const char* field : controller.cache) {
        ceiling += read_field(folder / "memory.stat", field).value_or(0);
      }
      room = std::min(room, ceiling - std::min(ceiling, *usage));
    }
    if (group.empty()) return room;
  }
}

}  // namespace

std::uint64_t available_memory_bytes() {
  constexpr std::uint64_t kUnknownKiB = std::numeric_limits<std::uint32_t>::max();
  std::uint64_t room = read_field("/proc/meminfo", "MemAvailable:").value_or(kUnknownKiB) * 1024;
  std::ifstream groups("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    for (const MemoryController& controller : kControllers) {
      const std::size_t at = line.find(controller.marker);
      if (at == std::string::npos) continue;
      room = room_in(controller, line.substr(at + controller.marker.size()), room);
    }
  }
  return room;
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
