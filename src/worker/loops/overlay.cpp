#include "worker/loops/overlay.hpp"

#include <fcntl.h>
#include <sys/sendfile.h>
#include <unistd.h>

#include <array>
#include <cstdlib>

#include "os/files/paths.hpp"
#include "os/ipc/write_guard.hpp"

namespace polder::worker {
namespace {

namespace fs = std::filesystem;

// All ranks may share a file that no machine could copy for each of them.
constexpr std::size_t kMostCopiedBytes = std::size_t{64} << 20;
constexpr int kMostLinks = 40;

bool lies_in_any(fs::path path, const std::set<fs::path>& folders) {
  while (path.has_relative_path() && !folders.contains(path)) path = path.parent_path();
  return path.has_relative_path();
}

fs::file_type type_of(const fs::path& name) {
  std::error_code unreachable;  // which the program's own call reports
  return fs::symlink_status(name, unreachable).type();
}

}  // namespace

void imitate(const fs::path& file, const Descriptor& stand_in, int flags) {
  if ((flags & O_TRUNC) != 0) return;
  if (const Descriptor source(::open(file.c_str(), O_RDONLY | O_CLOEXEC));
      source && (flags & O_ACCMODE) == O_RDWR) {
    checked(::sendfile(stand_in.get(), source.get(), nullptr, kMostCopiedBytes),
            "copy a program's file");
  }
  checked(::ftruncate(stand_in.get(), static_cast<off_t>(fs::file_size(file))), "ftruncate");
}

Overlay::~Overlay() {
  std::error_code left;
  if (!folder_.empty()) fs::remove_all(folder_, left);
}

std::optional<fs::path> Overlay::original_of(const Path& stand_in) const {
  if (folder_.empty() || !lies_in(stand_in, folder_)) return std::nullopt;
  return "/" / stand_in.lexically_relative(folder_);
}

fs::path Overlay::name_of(const Path& path, bool follows_link) const {
  Path name = path.has_filename() ? path : path.parent_path();
  for (int links = 0;; ++links) {
    std::error_code unreachable;
    name = fs::weakly_canonical(name.parent_path(), unreachable) / name.filename();
    name = original_of(name).value_or(name).lexically_normal();
    if (!name.has_filename()) name = name.parent_path();
    const Path at = is_covered(name) ? stand_in_of(name) : name;
    const bool follows = follows_link && links < kMostLinks && !lies_in(name, "/proc");
    if (!follows || type_of(at) != fs::file_type::symlink) return name;
    name = name.parent_path() / fs::read_symlink(at);
  }
}

bool Overlay::is_covered(const Path& name) const { return lies_in_any(name, covered_); }

bool Overlay::needs_cover(const Path& name) const {
  using enum fs::file_type;
  const fs::file_type type = type_of(name);
  return (type == regular || type == directory || type == symlink) && !lies_in(name, "/proc") &&
         !is_own(name);
}

bool Overlay::is_own(const Path& name) const {
  return new_.contains(name) ||
         (type_of(name) == fs::file_type::regular && has_begun(name.c_str()));
}

// A folder's stand-in has only what was covered in it.
fs::path Overlay::cover(const Path& name, int flags) {
  if (folder_.empty()) {
    std::string pattern = fs::canonical(fs::temp_directory_path()) / "polder-overlay-XXXXXX";
    checked(::mkdtemp(pattern.data()) == nullptr ? -1 : 0, "make a temporary folder");
    folder_ = pattern;
  }
  Path stand_in = stand_in_of(name);
  if (is_covered(name)) return stand_in;
  fs::create_directories(stand_in.parent_path());
  if (const fs::file_type type = type_of(name); is_own(name)) {
    if (type != fs::file_type::not_found)
      fs::copy(name, stand_in, fs::copy_options::recursive | fs::copy_options::copy_symlinks);
    fs::remove_all(name);
  } else if (type == fs::file_type::directory) {
    fs::create_directory(stand_in);
  } else if (type == fs::file_type::symlink) {
    fs::copy_symlink(name, stand_in);
  } else if (type == fs::file_type::regular) {
    const int made = ::open(stand_in.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600);
    imitate(name, Descriptor(checked(made, "make a temporary file")), flags);
  }
  covered_.insert(name);
  return stand_in;
}

std::optional<fs::path> Overlay::divert(const Path& path, int flags) {
  const Path name = name_of(path, (flags & (O_NOFOLLOW | O_EXCL)) == 0);
  if (is_covered(name)) return stand_in_of(name);
  if ((flags & O_CREAT) != 0 && type_of(name) == fs::file_type::not_found) new_.insert(name);
  const bool changes =
      (flags & O_ACCMODE) != O_RDONLY && (flags & O_EXCL) == 0 && (flags & O_TMPFILE) != O_TMPFILE;
  return changes && needs_cover(name) ? std::optional(cover(name, flags)) : std::nullopt;
}

std::optional<std::pair<fs::path, fs::path>> Overlay::divert_rename(const Path& from,
                                                                    const Path& to) {
  const std::array names{name_of(from, false), name_of(to, false)};
  if (std::ranges::none_of(names, [&](auto& one) { return is_covered(one) || needs_cover(one); })) {
    new_.insert(names[1]);
    return std::nullopt;
  }
  return std::pair(cover(names[0], O_RDWR), cover(names[1], O_TRUNC));
}

}  // namespace polder::worker
