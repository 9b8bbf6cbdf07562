#include "cli/remote/results/replacement.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <csignal>
#include <random>

#include "agent/results/block_reader.hpp"

namespace polder::remote {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kLongestKeptName = 200;

// A lease is refused while there is a writer. Network file systems also refuse it otherwise, but
// there a writer on another host gets an error once its file is gone.
bool is_open_for_writing(const fs::path& path) {
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  struct statfs system {};
  if (::fstatfs(file.get(), &system) < 0 || system.f_type == NFS_SUPER_MAGIC ||
      system.f_type == CIFS_SUPER_MAGIC || system.f_type == SMB2_SUPER_MAGIC) {
    return false;
  }
  ::fcntl(file.get(), F_SETSIG, SIGURG);  // which is ignored, should a writer come meanwhile
  return ::fcntl(file.get(), F_SETLEASE, F_RDLCK) < 0 && errno == EAGAIN;
}

bool try_rename(const fs::path& from, const fs::path& to, unsigned flags) {
  return ::renameat2(AT_FDCWD, from.c_str(), AT_FDCWD, to.c_str(), flags) == 0;
}

// NFS knows no flags of a rename, and some other file systems no links either.
bool rename_if_free(const fs::path& from, const fs::path& to) {
  if (try_rename(from, to, RENAME_NOREPLACE)) return true;
  if (errno == EINVAL && ::link(from.c_str(), to.c_str()) == 0) return fs::remove(from), true;
  if (errno == EEXIST || (stamp_of_link(from) && stamp_of_link(to))) return false;
  return fs::rename(from, to), true;
}

// Moves `from` to `to`. Returns where all that had that name now lies, the latest last.
std::vector<fs::path> displace(const fs::path& from, const fs::path& to) {
  std::vector<fs::path> displaced;
  while (!rename_if_free(from, to)) {
    if (fs::is_directory(fs::symlink_status(to)))
      throw std::system_error(EISDIR, std::generic_category(), "cannot write " + to.string());
    if (try_rename(from, to, RENAME_EXCHANGE)) return displaced.push_back(from), displaced;
    const fs::path aside =
        to.parent_path() / fmt::format(".polder-displaced-{:08x}", std::random_device()());
    if (try_rename(to, aside, 0)) {
      displaced.push_back(aside);
    } else if (errno != ENOENT) {
      checked(-1, "cannot write " + to.string());
    }
  }
  return displaced;
}

// The rename has set its time of change, so only its bytes can tell.
bool is_as_found(const FoundFile& now, const FoundFile& found) {
  return !now.file || (now.file == found.file && now.stamp.may_have_same_bytes(found.stamp) &&
                       now.is_open <= found.is_open);
}

void sync_folder_of(const fs::path& path) {
  const Descriptor folder(::open(path.parent_path().c_str(), O_DIRECTORY | O_CLOEXEC));
  checked(::fsync(folder.get()), "cannot write " + path.string());
}

FoundFile keep_stray(const fs::path& file, const fs::path& result) {
  const fs::path kept = keep_aside(file, result, "raced");
  fs::remove(file);
  return look_at(kept);
}

}  // namespace

// Writers first: once there is none, the bytes are final.
FoundFile look_at(const fs::path& path, const FileStamp& known_stamp, const Digest& known_digest) {
  FoundFile found{path};
  if (!stamp_of(path).value_or(FileStamp()).is_file()) return found;
  found.is_open = is_open_for_writing(path);
  found.stamp = stamp_of(path).value_or(FileStamp());
  found.file = found.stamp.is_untouched_since(known_stamp)
                   ? known_digest
                   : results::digest_of_start(path, found.stamp.size).value_or(Digest());
  return found;
}

void replace(const FoundFile& found, const fs::path& copy) {
  const FileStamp own = stamp_of(copy).value_or(FileStamp());
  std::vector<fs::path> others = displace(copy, found.path);
  std::erase_if(others, [&](const fs::path& other) {
    return is_as_found(look_at(other), found) && (fs::remove(other), true);
  });
  if (others.empty()) return sync_folder_of(found.path);

  const fs::path latest = others.back();
  others.pop_back();
  for (const fs::path& back : displace(latest, found.path)) {
    const FoundFile now = look_at(back);
    if (now.is_open || !now.stamp.may_have_same_bytes(own)) {
      others.push_back(back);
    } else {
      fs::rename(back, copy);
    }
  }
  std::vector<FoundFile> strays;
  strays.reserve(others.size());
  for (const fs::path& other : others) strays.push_back(keep_stray(other, found.path));
  sync_folder_of(found.path);
  throw Overtaken{std::move(strays)};
}

fs::path keep_aside(const fs::path& file, const fs::path& result, std::string_view why) {
  const std::string name = result.filename().string().substr(0, kLongestKeptName);
  for (unsigned number = 1;; ++number) {
    fs::path aside = file.parent_path() / fmt::format(".polder-{}-{}-{}", why, number, name);
    std::error_code error;
    fs::create_hard_link(file, aside, error);
    if (error && error != std::errc::file_exists) fs::copy_file(file, aside, error);
    if (!error) return aside;
    if (error != std::errc::file_exists)
      throw std::system_error(error, "cannot keep " + file.string() + " before it is replaced");
  }
}

}  // namespace polder::remote
