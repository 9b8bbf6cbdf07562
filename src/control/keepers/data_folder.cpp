#include "control/keepers/data_folder.hpp"

#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdint>

#include "os/files/file_server.hpp"

namespace polder::control {
namespace {

namespace fs = std::filesystem;

constexpr std::uintmax_t kLeastRoomBytes = std::uintmax_t{1} << 30;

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
