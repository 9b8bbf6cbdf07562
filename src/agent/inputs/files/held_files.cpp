#include "agent/inputs/files/held_files.hpp"

#include <fcntl.h>
#include <sys/resource.h>

#include <algorithm>

namespace polder::inputs {
namespace {

// The agent raises its limit as far as it may. Most of a low one is needed for copies and links.
std::size_t most_descriptors() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return std::clamp<std::size_t>(limit.rlim_max / 8, 1, HeldFiles::kMostDescriptors);
}

std::string path_of(const Descriptor& file) {
  return "/proc/self/fd/" + std::to_string(file.get());
}

}  // namespace

std::optional<std::uint64_t> HeldFiles::hold(const std::string& name, const std::string& path,
                                             Role role) {
  // To open a pipe, even for a moment, would disturb its writer.
  if (!stamp_of(path).value_or(FileStamp{}).is_file()) return std::nullopt;
  Descriptor descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  const std::optional<FileStamp> stamp = stamp_of(descriptor);
  if (!stamp) return std::nullopt;
  const bool rests = is_at_rest(stamp->changed);
  const std::optional<std::uint64_t> digest = contents_.digest_of(path_of(descriptor));
  if (!digest) return std::nullopt;

  const auto held = files_.try_emplace({name, stamp->inode}).first;
  std::deque<Files::iterator>& newest = with_descriptors_[role];
  if (!held->second.descriptor) newest.push_back(held);
  const bool hides_stores = role != Role::kCode && !can_stamp_stores(path);
  held->second = {path, std::move(descriptor), *digest, *stamp, rests, hides_stores};
  if (newest.size() > most_descriptors()) {
    newest.front()->second.descriptor = {};
    newest.pop_front();
  }
  has_data_ = has_data_ || role != Role::kCode;
  return digest;
}

void HeldFiles::forget(const std::string& name) {
  for (auto at = files_.lower_bound({name, 0}); at != files_.end() && at->first.first == name;) {
    for (auto& [role, newest] : with_descriptors_) std::erase(newest, at);
    at = files_.erase(at);
  }
}

std::optional<std::string> HeldFiles::find_edited(Check check) {
  for (const auto& [role, newest] : with_descriptors_) {
    for (const Files::iterator held : newest) {
      if (is_edited(held->second, check)) return held->first.first;
    }
  }
  if (check == Check::kQuick) return std::nullopt;
  for (auto& [key, file] : files_) {
    if (!file.descriptor && is_edited(file, check)) return key.first;
  }
  return std::nullopt;
}

std::optional<std::string> HeldFiles::find_edited(std::uint64_t inode) {
  for (auto& [key, file] : files_) {
    if (key.second == inode && is_edited(file, Check::kQuick)) return key.first;
  }
  return std::nullopt;
}

bool HeldFiles::has(std::uint64_t inode) const {
  return std::ranges::any_of(files_, [&](const auto& one) { return one.first.second == inode; });
}

bool HeldFiles::is_edited(File& file, Check check) {
  const auto look = [&] {
    const auto now = file.descriptor ? stamp_of(file.descriptor) : stamp_of(file.path);
    return now && now->is_same_file_here(file.stamp) ? now : std::nullopt;
  };
  const std::optional<FileStamp> now = look();
  const bool trusts_stamp = file.was_at_rest && !(file.hides_stores && check == Check::kFull);
  if (!now || (now->is_untouched_since(file.stamp) && trusts_stamp)) return false;
  const bool rests = is_at_rest(now->changed);
  if (contents_.digest_of(file.descriptor ? path_of(file.descriptor) : file.path) != file.digest)
    return look().has_value();
  file.stamp = *now;
  file.was_at_rest = rests;
  return false;
}

}  // namespace polder::inputs
