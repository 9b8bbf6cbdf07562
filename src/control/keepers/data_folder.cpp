#include "control/keepers/data_folder.hpp"

#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdint>

namespace polder::control {
namespace {

namespace fs = std::filesystem;

constexpr std::uintmax_t kLeastRoomBytes = std::uintmax_t{1} << 30;

bool is_on_a_file_server(const fs::path& folder) {
  // NFS, Lustre, GPFS, BeeGFS, PanFS, Ceph, and two versions of SMB.
  constexpr std::array<std::uint32_t, 8> kTypes{0x6969,     0x0bd00bd0, 0x47504653, 0x19830326,
                                                0xaad7aaea, 0x00c36400, 0xff534d42, 0xfe534d42};
  struct statfs system {};
  return ::statfs(folder.c_str(), &system) == 0 &&
         std::ranges::count(kTypes, static_cast<std::uint32_t>(system.f_type)) > 0;
}

bool make_private_folder(const fs::path& folder) {
  ::mkdir(folder.c_str(), S_IRWXU);
  struct stat found {};
  return ::lstat(folder.c_str(), &found) == 0 && S_ISDIR(found.st_mode) &&
         found.st_uid == ::geteuid() && (found.st_mode & (S_IRWXG | S_IRWXO)) == 0;
}

}  // namespace

// The name follows from the machine's folder, so its next agent removes what a killed one has left.
fs::path choose_data_folder(const fs::path& control) {
  std::error_code error;
  const fs::path temporary = fs::temp_directory_path(error);
  const fs::path own = temporary / fmt::format("polder-etcd-{}", ::geteuid());
  const bool moves = !error && is_on_a_file_server(control) && !is_on_a_file_server(temporary) &&
                     fs::space(temporary, error).available >= kLeastRoomBytes &&
                     make_private_folder(own);
  return moves ? own / fmt::format("{:016x}", fs::hash_value(control)) : control / "etcd";
}

}  // namespace polder::control
