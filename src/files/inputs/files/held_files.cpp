#include "files/inputs/files/held_files.hpp"

#include <fcntl.h>
#include <sys/resource.h>

#include <algorithm>

namespace polder::inputs {
namespace {

// For each role. The agent raises its limit as far as it may, and needs most of a low one for
// copies and links.
std::size_t most_descriptors() {
  constexpr rlim_t kForOtherUses = 8192;
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return std::max(limit.rlim_cur / 8,
                  (limit.rlim_cur - std::min(limit.rlim_cur, kForOtherUses)) / 3);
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

  const auto [held, is_new] = files_.try_emplace({name, stamp->inode});
  File& file = held->second;
  std::deque<Files::iterator>& newest = with_descriptors_[role];
  if (!file.descriptor) newest.push_back(held);
  if (is_new || !stamp->is_same_file_here(file.stamp))
    file = {path, role, {}, *digest, *stamp, rests, role != Role::kCode && !can_stamp_stores(path)};
  file.descriptor = std::move(descriptor);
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

void HeldFiles::check(Check check, const Report& report) {
  const auto check_one = [&](Files::value_type& held) {
    const std::optional<Finding> finding = examine(held.second, check);
    if (finding == Finding::kEdited || (finding && held.second.role != Role::kCode))
      report(held.first.first, *finding);
  };
  if (check == Check::kFull) {
    std::ranges::for_each(files_, check_one);
    return;
  }
  for (const auto& [role, newest] : with_descriptors_) {
    for (std::size_t back = std::min(newest.size(), kMostInQuickCheck); back > 0; --back)
      check_one(*newest[newest.size() - back]);
  }
}

// To ask a file server anew takes a round trip.
std::optional<FileStamp> HeldFiles::File::look(Check check) const {
  const bool asks_anew =
      role != Role::kCode && check >= (role == Role::kNamedInput ? Check::kForALine : Check::kFull);
  const std::optional<FileStamp> now = !descriptor ? fresh_stamp_of(path)
                                       : asks_anew ? fresh_stamp_of(descriptor)
                                                   : stamp_of(descriptor);
  return now && now->is_same_file_here(stamp) ? now : std::nullopt;
}

std::optional<HeldFiles::Finding> HeldFiles::examine(File& file, Check check) {
  const std::optional<FileStamp> now = file.look(check);
  if (!now) return file.descriptor ? std::nullopt : std::optional(Finding::kOutOfSight);
  const bool trusts_stamp = file.was_at_rest && !(file.hides_stores && check == Check::kFull);
  if (now->is_untouched_since(file.stamp) && trusts_stamp) return std::nullopt;
  const bool rests = is_at_rest(now->changed);
  const bool is_restamped = may_have_been_written(file.path, file.stamp, *now);
  if (contents_.digest_of(file.descriptor ? path_of(file.descriptor) : file.path) != file.digest)
    return file.look(check) ? std::optional(Finding::kEdited) : examine(file, check);
  file.stamp = *now;
  file.was_at_rest = rests;
  return is_restamped ? std::optional(Finding::kRestamped) : std::nullopt;
}

}  // namespace polder::inputs
