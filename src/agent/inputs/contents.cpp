#include "agent/inputs/contents.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <chrono>
#include <fstream>

#include "os/files/files.hpp"

namespace polder::inputs {
namespace {

constexpr int kMostReads = 3;  // of a file that changes meanwhile

// A file that changed this recently could change again within one tick of its file system's clock.
// Some count in whole seconds, or in two.
bool is_at_rest(const Stamp& stamp) {
  const bool is_coarse = stamp.changed_ns % 1'000'000'000 == 0;
  return std::abs(now_ns() - stamp.changed_ns) > (is_coarse ? 2'020'000'000 : 20'000'000);
}

std::int64_t nanoseconds_of(const timespec& time) {
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

std::optional<std::uint64_t> read_digest(const std::filesystem::path& path) {
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state(XXH3_createState(),
                                                                       XXH3_freeState);
  XXH3_64bits_reset(state.get());
  std::ifstream file(path, std::ios::binary);
  for (std::string block(kMaxPieceBytes, '\0'); file;) {
    file.read(block.data(), std::ssize(block));
    XXH3_64bits_update(state.get(), block.data(), file.gcount());
  }
  if (!file.eof()) return std::nullopt;
  return XXH3_64bits_digest(state.get());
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

// Python trusts its compiled form of a module whose time and size are the same. So the time stands
// for the content.
void date(const SealedFile& copy, std::uint64_t digest) {
  const timespec time{static_cast<time_t>(digest % 1'000'000'000 + 400'000'000)};
  checked(::futimens(copy.descriptor(), std::array{time, time}.data()), "cannot date a copy");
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

std::optional<Stamp> stamp_of_link(const std::filesystem::path& path) {
  struct stat status {};
  if (::lstat(path.c_str(), &status) < 0 || !S_ISLNK(status.st_mode)) return std::nullopt;
  return stamp_in(status);
}

std::int64_t now_ns() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::nanoseconds(1);
}

std::uint64_t digest_of_text(std::string_view text) {
  return XXH3_64bits(text.data(), text.size());
}

SealedFile::SealedFile(std::string_view content) {
  constexpr std::string_view kWhat = "cannot keep a file in memory";
  file_ = Descriptor(checked(::memfd_create("polder", MFD_CLOEXEC | MFD_ALLOW_SEALING), kWhat));
  while (!content.empty()) {
    content.remove_prefix(checked(::write(file_.get(), content.data(), content.size()), kWhat));
  }
  checked(::fcntl(file_.get(), F_ADD_SEALS, F_SEAL_WRITE | F_SEAL_GROW | F_SEAL_SHRINK), kWhat);
}

std::string SealedFile::path() const {
  static const std::string self = std::filesystem::read_symlink("/proc/self");
  return fmt::format("/proc/{}/fd/{}", self, file_.get());
}

std::optional<std::uint64_t> Contents::digest_of(const std::filesystem::path& path) {
  for (int reads = 0; reads < kMostReads; ++reads) {
    const std::optional<Stamp> stamp = fresh_stamp_of(path);
    if (!stamp || !stamp->is_file) return std::nullopt;
    const auto known = digests_.find(path);
    if (known != digests_.end() && known->second.first == stamp) return known->second.second;
    const bool may_remember = is_at_rest(*stamp);
    const std::optional<std::uint64_t> digest = read_digest(path);
    if (fresh_stamp_of(path) != stamp) continue;
    if (digest && may_remember) digests_[path] = {*stamp, *digest};
    return digest;
  }
  return digest_of_text(std::to_string(now_ns()));  // it has no one version, so it equals none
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
