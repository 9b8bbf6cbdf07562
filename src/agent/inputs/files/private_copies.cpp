#include "agent/inputs/files/private_copies.hpp"

#include <fmt/core.h>

#include "agent/inputs/files/digests.hpp"

namespace polder::inputs {

namespace fs = std::filesystem;

PrivateCopies::PrivateCopies(const fs::path& machines_folder)
    : folder_(machines_folder.empty() ? "" : absolute(machines_folder) / ".polder-inputs") {}

PrivateCopies::~PrivateCopies() {
  std::error_code left;
  if (!digests_.empty()) remove_all(folder_, left);
}

std::optional<std::string> PrivateCopies::path_for(const std::string& file, std::uint64_t digest) {
  const fs::path copy = folder_ / fmt::format("{:016x}", digest);
  if (digests_.contains(digest)) return copy;
  if (folder_.empty()) return std::nullopt;
  std::error_code error;
  if (digests_.empty()) remove_all(folder_, error);  // what a crash has left
  if (create_directory(folder_, error)) permissions(folder_, fs::perms::owner_all, error);
  // Saves need the disk more, so copies leave most of it.
  const fs::space_info disk = space(folder_, error);
  const std::uint64_t size = fs::file_size(file, error);
  if (disk.available > 4 * size + disk.capacity / 10 && copy_file(file, copy, error) &&
      read_digest(copy, 0, size + 1) == digest) {
    digests_.insert(digest);
    return copy;
  }
  remove(copy, error);
  return std::nullopt;
}

}  // namespace polder::inputs
