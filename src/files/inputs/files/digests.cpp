#include "files/inputs/files/digests.hpp"

#include <xxhash.h>

#include <fstream>
#include <tuple>
#include <utility>

#include "model/bytes.hpp"

namespace polder::inputs {
namespace {

constexpr int kMostReads = 3;  // of a file that changes meanwhile

}  // namespace

// `cp -p` puts the time of modification back, so a new time of change needs another explanation.
bool may_have_been_written(const std::filesystem::path& name, const FileStamp& then,
                           const FileStamp& now) {
  const auto facts = [](const FileStamp& of) {
    return std::tie(of.mode, of.owner, of.group, of.links);
  };
  return now.modified != then.modified ||
         (now.changed != then.changed && facts(now) == facts(then) &&
          stamp_of(name).value_or(FileStamp()).is_same_file_here(then));
}

std::int64_t now_ns() { return nanoseconds_of(FileTime::clock::now()); }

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
    const std::function<std::optional<std::uint64_t>(const FileStamp&)>& digest) {
  std::optional<std::uint64_t> last;
  for (int reads = 0; reads < kMostReads; ++reads) {
    const std::optional<FileStamp> stamp = fresh_stamp_of(path);
    if (!stamp || !stamp->is_file()) return std::nullopt;
    const std::optional<std::uint64_t> result = digest(*stamp);
    if (is_as_stamped(fresh_stamp_of(path), *stamp)) return result;
    if (result && std::exchange(last, result) == result) return result;  // it is only being touched
  }
  return digest_of_text(std::to_string(now_ns()));  // it has no one version, so it equals none
}

}  // namespace polder::inputs
