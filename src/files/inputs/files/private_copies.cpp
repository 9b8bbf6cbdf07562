#include "files/inputs/files/private_copies.hpp"

#include <fmt/core.h>

#include "files/inputs/files/digests.hpp"

namespace polder::inputs {

namespace fs = std::filesystem;

PrivateCopies::PrivateCopies(const fs::path& machines_folder)
    : folder_(machines_folder.empty() ? "" : absolute(machines_folder) / ".polder-inputs") {}

PrivateCopies::~PrivateCopies() {
  std::error_code left;
  if (!digests_.empty()) remove_all(folder_, left);
}

// Saves need the disk more.
bool PrivateCopies::has_room_for(std::uint64_t bytes) const {
  constexpr std::uint64_t kLeftBytes = std::uint64_t{1} << 30;
  std::error_code error;
  return space(folder_.parent_path(), error).available > 4 * bytes + copied_bytes_ + kLeftBytes &&
         !error;
}

std::optional<std::string> PrivateCopies::path_for(const std::string& file, std::uint64_t digest) {
  const fs::path copy = folder_ / fmt::format("{:016x}", digest);
  if (digests_.contains(digest)) return copy;
  std::error_code error;
  const std::uint64_t size = fs::file_size(file, error);
  if (error || !has_room_for(size)) return std::nullopt;
  if (digests_.empty()) remove_all(folder_, error);  // what a crash has left
  if (create_directory(folder_, error)) permissions(folder_, fs::perms::owner_all, error);
  if (copy_file(file, copy, error) && read_digest(copy, 0, size + 1) == digest) {
    digests_.insert(digest);
    copied_bytes_ += size;
    return copy;
  }
  remove(copy, error);
  return std::nullopt;
}

}  // namespace polder::inputs
