#include "image/machine/code_files.hpp"

#include <fmt/core.h>

#include <ranges>

#include "image/files/real_file.hpp"
#include "polder/error.hpp"

namespace polder::image {
namespace {

bool is_users(std::string_view path) {
  return !path.starts_with("/lib") && !path.starts_with("/usr/lib") &&
         path.find("/libpolder-mpi.so") == std::string_view::npos;
}

Digest digest_of_file(const std::string& path) {
  return digest_of(bytes_in(read_at(open_to_read(path), 0, status_of(path).size)));
}

}  // namespace

void CodeFiles::note(const std::string& path, Address begin, std::size_t size,
                     std::uint64_t offset) {
  parts_.push_back({path, begin, size, offset});
  if (is_users(path)) parts_.back().digest = digest_of_file(path);
}

void CodeFiles::require_unchanged() const {
  for (const Part& part : parts_) {
    // A program that has only been moved is the job's fingerprint to judge.
    if (!part.digest || !status_of(part.path).exists()) continue;
    if (part.digest == digest_of_file(part.path)) continue;
    throw UsageError(fmt::format(
        "{} has changed since the save. The save of an MPI or BSPlib program holds its stack and "
        "its code, so a resume needs the same program. Put the old file back, or use --start-over",
        part.path));
  }
}

std::string CodeFiles::describe(Address instruction) const {
  for (const Part& part : std::views::reverse(parts_)) {
    if (instruction - part.begin < part.size)
      return fmt::format("{}+{:#x}", part.path, instruction - part.begin + part.offset);
  }
  return fmt::format("address {:#x}", instruction);
}

}  // namespace polder::image
