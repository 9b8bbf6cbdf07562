#include "files/results/seal.hpp"

#include <algorithm>
#include <thread>

#include "files/results/block_reader.hpp"
#include "files/results/manifest.hpp"
#include "os/files/paths.hpp"

namespace polder::results {
namespace {

using std::chrono::nanoseconds;

constexpr nanoseconds kDigestTimeOfAByte{1};

Digest seal_with(const FileStamp& stamp, FileTime time, const Digest& digest) {
  const auto count = static_cast<std::uint64_t>(time.time_since_epoch().count());
  const std::array parts{stamp.inode, stamp.size, count, digest[0], digest[1]};
  return digest_of(std::as_bytes(std::span(parts)));
}

// No tool can set that time, but two writes in one tick of the folder's clock get the same.
Digest seal_by_stamp(const FileStamp& stamp) { return seal_with(stamp, stamp.changed, {1, 1}); }

// A worker waits meanwhile, so it reads a file only if that is quicker than waiting out the tick.
class Sealer {
 public:
  Sealer(const Site& site, Time deadline) : site_(site), deadline_(deadline) {}

  Seals seal(const std::string& path) {
    Seals seals{Digest()};
    if (!has_time()) return seals;
    for (const ListedFile& file : files_of(path)) {
      if (has_time()) seals.insert(seal(file, lies_in(file.real, path)));
    }
    return seals;
  }

  void await_tick() const { std::this_thread::sleep_until(next_tick_); }

 private:
  bool has_time() const { return Time::clock::now() < deadline_; }

  // A folder elsewhere may be vast. It counts only as far as links in the collected one lead there.
  std::vector<ListedFile> files_of(const std::string& path) {
    if (!stamp_of(path).value_or(FileStamp()).is_folder())
      return list_results({.folder = path}).files;
    const bool may_be_collected = site_.folder.empty()
                                      ? stamp_of_link(path).value_or(FileStamp()).is_folder()
                                      : lies_within(path, site_.folder);
    if (may_be_collected) return list_results({.folder = path}).files;
    if (site_.folder.empty()) return {};
    if (!collected_) collected_ = list_results(site_);
    const auto is_below = [&](const std::string& other) { return lies_in(other, path); };
    std::vector<ListedFile> files;
    std::ranges::copy_if(collected_->files, std::back_inserter(files), [&](const ListedFile& file) {
      return is_below(file.real) || std::ranges::any_of(file.links, is_below);
    });
    return files;
  }

  // What was only linked may be terabytes of inputs.
  Digest seal(const ListedFile& file, bool was_written) {
    const nanoseconds tick = tick_of(file.stamp.changed);
    const bool is_small = file.stamp.size * kDigestTimeOfAByte < tick;
    if (was_written && (is_small || !make_stores_stamp(file.real)))
      return seal_of(file.stamp, digest_of_start(file.real, file.stamp.size).value_or(Digest()));
    next_tick_ = std::max(next_tick_, Time::clock::now() + tick);
    return seal_by_stamp(file.stamp);
  }

  const Site& site_;
  const Time deadline_;
  std::optional<Listing> collected_;
  Time next_tick_;
};

}  // namespace

void seal(Batch& batch, const Site& site, Time deadline) {
  Sealer sealer(site, deadline);
  for (auto& [path, notice] : batch.notices) notice.seals = sealer.seal(path);
  sealer.await_tick();
}

// A new name or mode leaves it whole.
Digest seal_of(const FileStamp& stamp, const Digest& digest) {
  return seal_with(stamp, stamp.modified, digest);
}

// Only a stamp from after the reading vouches for what was read.
bool is_sealed_by(const std::filesystem::path& path, const FileStamp& stamp, const Digest& digest,
                  const Seals& seals) {
  return seals.contains(seal_of(stamp, digest)) ||
         seals.contains(seal_by_stamp(stamp_of(path).value_or(FileStamp())));
}

}  // namespace polder::results
