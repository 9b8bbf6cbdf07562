#include "agent/inputs/files/stamps.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <fstream>

#include "model/bytes.hpp"
#include "os/descriptor.hpp"

namespace polder::inputs {
namespace {

constexpr int kMostReads = 3;  // of a file that changes meanwhile

std::int64_t nanoseconds_of(const timespec& time) {
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

Stamp stamp_in(const struct stat& status) {
  return Stamp{status.st_dev,
               status.st_ino,
               static_cast<std::uint64_t>(status.st_size),
               nanoseconds_of(status.st_mtim),
               nanoseconds_of(status.st_ctim),
               S_ISREG(status.st_mode),
               S_ISDIR(status.st_mode)};
}

}  // namespace

std::optional<Stamp> stamp_of(const std::filesystem::path& path) {
  struct stat status {};
  if (::stat(path.c_str(), &status) < 0) return std::nullopt;
  return stamp_in(status);
}

std::optional<Stamp> fresh_stamp_of(const std::filesystem::path& path) {
  const std::optional<Stamp> cached = stamp_of(path);
  if (!cached || !cached->is_file) return cached;
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  struct stat status {};
  return ::fstat(file.get(), &status) < 0 ? cached : stamp_in(status);
}

std::int64_t now_ns() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::nanoseconds(1);
}

std::uint64_t digest_of_text(std::string_view text) {
  return XXH3_64bits(text.data(), text.size());
}

std::optional<std::uint64_t> read_digest(const std::filesystem::path& path, std::uint64_t offset,
                                         std::uint64_t bytes) {
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state(XXH3_createState(),
                                                                       XXH3_freeState);
  XXH3_64bits_reset(state.get());
  std::ifstream file(path, std::ios::binary);
  if (offset > 0) file.seekg(static_cast<std::streamoff>(offset));
  for (std::string piece(kMaxPieceBytes, '\0'); file && bytes > 0; bytes -= file.gcount()) {
    file.read(piece.data(), static_cast<std::streamsize>(std::min(bytes, piece.size())));
    XXH3_64bits_update(state.get(), piece.data(), file.gcount());
  }
  if (!file && !file.eof()) return std::nullopt;
  return XXH3_64bits_digest(state.get());
}

std::optional<std::uint64_t> digest_of_one_version(
    const std::filesystem::path& path,
    const std::function<std::optional<std::uint64_t>(const Stamp&)>& digest) {
  for (int reads = 0; reads < kMostReads; ++reads) {
    const std::optional<Stamp> stamp = fresh_stamp_of(path);
    if (!stamp || !stamp->is_file) return std::nullopt;
    const std::optional<std::uint64_t> result = digest(*stamp);
    if (fresh_stamp_of(path) == stamp) return result;
  }
  return digest_of_text(std::to_string(now_ns()));  // it has no one version, so it equals none
}

}  // namespace polder::inputs
