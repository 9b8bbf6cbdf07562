#include "os/files/file_server.hpp"

#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <cstdint>

namespace polder {

bool is_on_a_file_server(const std::filesystem::path& path) {
  // NFS, Lustre, GPFS, BeeGFS, PanFS, Ceph, and two versions of SMB.
  constexpr std::array<std::uint32_t, 8> kTypes{0x6969,     0x0bd00bd0, 0x47504653, 0x19830326,
                                                0xaad7aaea, 0x00c36400, 0xff534d42, 0xfe534d42};
  struct statfs system {};
  return ::statfs(path.c_str(), &system) == 0 &&
         std::ranges::count(kTypes, static_cast<std::uint32_t>(system.f_type)) > 0;
}

}  // namespace polder
