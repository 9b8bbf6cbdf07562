#include "agent/results/seal.hpp"

#include <algorithm>

#include "agent/results/block_reader.hpp"
#include "agent/results/manifest.hpp"

namespace polder::results {
namespace {

// A worker waits meanwhile.
constexpr std::uint64_t kMostBytes = 4 * kBlockBytes;

// The bytes tell two writes apart that one tick of the folder's clock has stamped alike.
Digest seal_of(const ListedFile& file, bool with_bytes) {
  const FileStamp& stamp = file.stamp;
  const Digest start =
      with_bytes ? digest_of_start(file.real, std::min(stamp.size, kMostBytes)).value_or(Digest())
                 : Digest();
  const auto modified = static_cast<std::uint64_t>(stamp.modified.time_since_epoch().count());
  const std::array parts{stamp.inode, stamp.size, modified, start[0], start[1]};
  return digest_of(std::as_bytes(std::span(parts)));
}

}  // namespace

Seals seal(const std::filesystem::path& path) {
  Seals seals{Digest()};
  for (const ListedFile& file : list_results({.folder = path}).files)
    seals.insert(seal_of(file, !is_at_rest(file.stamp.changed)));
  return seals;
}

bool is_sealed_by(const ListedFile& file, const Seals& seals) {
  return seals.contains(seal_of(file, false)) || seals.contains(seal_of(file, true));
}

}  // namespace polder::results
