#include "agent/inputs/files/stamps.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <xxhash.h>

#include <fstream>

#include "model/bytes.hpp"

namespace polder::inputs {
namespace {

constexpr int kMostReads = 3;  // of a file that changes meanwhile

std::int64_t nanoseconds_of(const statx_timestamp& time) {
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

std::optional<Stamp> stamp_at(int folder, const char* path, int flags) {
  struct statx status {};
  if (::statx(folder, path, flags, STATX_BASIC_STATS | STATX_BTIME, &status) < 0)
    return std::nullopt;
  return Stamp{makedev(status.stx_dev_major, status.stx_dev_minor),
               status.stx_ino,
               status.stx_size,
               nanoseconds_of(status.stx_mtime),
               nanoseconds_of(status.stx_ctime),
               nanoseconds_of(status.stx_btime),
               S_ISREG(status.stx_mode),
               S_ISDIR(status.stx_mode)};
}

}  // namespace

std::optional<Stamp> stamp_of(const std::filesystem::path& path) {
  return stamp_at(AT_FDCWD, path.c_str(), 0);
}

std::optional<Stamp> stamp_of(const Descriptor& file) {
  return stamp_at(file.get(), "", AT_EMPTY_PATH);
}

std::optional<Stamp> fresh_stamp_of(const std::filesystem::path& path) {
  const std::optional<Stamp> cached = stamp_of(path);
  if (!cached || !cached->is_file) return cached;
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  return file ? stamp_of(file) : cached;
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
