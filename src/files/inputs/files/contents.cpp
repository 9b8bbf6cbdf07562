#include "files/inputs/files/contents.hpp"

#include <sys/stat.h>

#include <limits>

#include "os/files/files.hpp"

namespace polder::inputs {
namespace {

// Python trusts its compiled form of a module whose time and size are the same. So the time stands
// for the content.
void date(const SealedFile& copy, std::uint64_t digest) {
  const timespec time{static_cast<time_t>(digest % 1'000'000'000 + 400'000'000)};
  checked(::futimens(copy.descriptor(), std::array{time, time}.data()), "cannot date a copy");
}

}  // namespace

std::optional<std::uint64_t> Contents::digest_of(const std::filesystem::path& path) {
  return digest_of_one_version(path, [&](const FileStamp& stamp) -> std::optional<std::uint64_t> {
    const auto known = digests_.find({stamp.device, stamp.inode});
    if (known != digests_.end() && stamp.is_untouched_since(known->second.first))
      return known->second.second;
    const bool may_remember = is_at_rest(stamp.changed) && make_stores_stamp(path);
    const auto digest = read_digest(path, 0, std::numeric_limits<std::uint64_t>::max());
    if (digest && may_remember) digests_[{stamp.device, stamp.inode}] = {stamp, *digest};
    return digest;
  });
}

bool Contents::has_room_for(std::uint64_t bytes) const {
  return bytes <= kLargestCopyBytes && copied_bytes_ + bytes <= kMostCopiedBytes &&
         copies_.size() < kMostCopies;
}

std::uint64_t Contents::keep(std::string_view content) {
  const std::uint64_t digest = digest_of_text(content);
  const auto [copy, is_new] = copies_.try_emplace(digest, content);
  if (!is_new) return digest;
  copied_bytes_ += content.size();
  date(copy->second, digest);
  return digest;
}

std::string Contents::show_copy(std::uint64_t digest, const std::string& name) {
  const SealedFile* copy = &copies_.at(digest);
  const auto [shown, is_first] = shown_as_.try_emplace(digest, name);
  if (!is_first) {
    if (const auto twin = twins_.find({digest, name}); twin != twins_.end())
      return twin->second.path();
    if (shown->second == name || twins_.size() == kMostCopies || twin_bytes_ > kMostCopiedBytes)
      return copy->path();
    const std::string content = read_copy(digest);
    twin_bytes_ += content.size();
    copy = &twins_.try_emplace({digest, name}, content).first->second;
    date(*copy, digest);
  }
  struct stat file {};
  ::stat(name.c_str(), &file);
  checked(::fchmod(copy->descriptor(), (file.st_mode & ACCESSPERMS) | S_IRUSR), "chmod a copy");
  return copy->path();
}

std::string Contents::read_copy(std::uint64_t digest) const {
  return read_file(path_of_copy(digest));
}

}  // namespace polder::inputs
