// The library that an agent preloads into its workers: the calls of the C library that it stands in
// for. Each first asks the agent, which checks the job's inputs and may name its copy of one or a
// replay's shadow, and then the worker's guard, which may divert it (guarded_files.hpp).
#undef _FORTIFY_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <fts.h>
#include <ftw.h>
#include <glob.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <cstring>

#include "os/ipc/input_socket.hpp"
#include "os/ipc/write_notice.hpp"
#include "os/preload/guarded_files.hpp"
#include "os/preload/hidden_books.hpp"
#include "os/preload/next.hpp"
#include "os/preload/open_copies.hpp"
#include "os/preload/ordered_writes.hpp"
#include "os/preload/updated_files.hpp"

namespace {

using namespace polder::preload;
using polder::input_socket::Act;
using polder::input_socket::act_of;
using polder::input_socket::kDone;
using polder::input_socket::kLooksAtName;
using polder::input_socket::kMakes;
using polder::input_socket::kRemoves;
using polder::input_socket::kShadowsFolder;

constexpr int kMostTries = 3;

bool reads(Act act) { return act == Act::kOpen || act == Act::kUpdate; }

// The path to use in place of the program's.
class Redirected {
 public:
  Redirected(Act act, int folder, const char* path, int flags = O_RDONLY) {
    const int error = errno;
    const char* answer = polder::input_socket::ask(act, folder, path, {flags}, other_);
    path_ = answer != nullptr ? answer : path;
    errno = error;
    if (!is_copy() && divert(folder, path_, flags, diverted_)) path_ = diverted_.data();
  }
  Redirected(Act act, const char* path, int flags = O_RDONLY)
      : Redirected(act, AT_FDCWD, path, flags) {}

  Redirected(const Redirected&) = delete;

  const char* path() const { return path_; }

  // An input's copy is reached through a link.
  int without_if_copy(int flags, int no_follow) const {
    return is_copy() && !is_shadow() ? flags & ~no_follow : flags;
  }

  bool is_copy() const { return path_ == other_.data(); }
  bool is_shadow() const { return is_copy() && std::strstr(path_, kShadowsFolder) != nullptr; }
  bool is_done() const { return is_copy() && std::strcmp(path_, kDone) == 0; }

  // Passes on the result of a call that has given the name new content.
  int tell_of_write(int folder, int result) const {
    if (result == 0 && !is_copy() && path_ != diverted_.data())
      polder::write_notice::tell_of_name(folder, path_);
    return result;
  }

 private:
  polder::input_socket::Path other_;
  polder::input_socket::Path diverted_;
  const char* path_;
};

Act act_of(const char* mode) {
  if (mode[0] != 'r') return Act::kWrite;
  return std::strchr(mode, '+') == nullptr ? Act::kOpen : Act::kUpdate;
}

int flags_of(const char* mode) {
  const int both = std::strchr(mode, '+') != nullptr ? O_RDWR : 0;
  if (mode[0] == 'r') return both;
  const int only_new = std::strchr(mode, 'x') != nullptr ? O_EXCL : 0;
  return (both != 0 ? both : O_WRONLY) | O_CREAT | only_new | (mode[0] == 'w' ? O_TRUNC : O_APPEND);
}

mode_t mode_in(int flags, va_list rest) {
  const bool creates = (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE;
  return creates ? va_arg(rest, mode_t) : 0;
}

ino_t inode_of(int folder, const char* path, int flags) {
  struct stat status {};
  const int error = errno;
  const bool is_file =
      POLDER_NEXT(fstatat)(folder, path, &status, flags) == 0 && S_ISREG(status.st_mode);
  errno = error;
  return is_file ? status.st_ino : 0;
}

// The C library declares that a path is never null, but some programs pass that to `statx`.
bool has_name(const char* path) {
  const char* volatile given = path;
  return given != nullptr && path[0] != '\0';
}

Redirected to_examine(int folder, const char* path, int flags) {
  const bool follows = (flags & AT_SYMLINK_NOFOLLOW) == 0;
  return {follows ? Act::kStat : Act::kStatLink, folder, path, follows ? O_RDONLY : kLooksAtName};
}

auto examine(int folder, const char* path, int flags, auto* status, const auto& call) {
  if ((flags & AT_EMPTY_PATH) != 0 && !has_name(path))
    return with_identity(call(path, flags), status, original_of(folder));
  const Redirected file = to_examine(folder, path, flags);
  return with_identity(call(file.path(), file.without_if_copy(flags, AT_SYMLINK_NOFOLLOW)), status,
                       file.is_copy() ? identity_of(folder, path) : Identity());
}

int descriptor_of(int descriptor) { return descriptor; }
int descriptor_of(FILE* stream) { return stream != nullptr ? ::fileno(stream) : -1; }

// A file that is replaced between the agent's check and the opening is checked again.
auto open_checked(Act act, int folder, const char* path, int flags, const void* caller,
                  const auto& open, const auto& undo) {
  for (int tries = kMostTries;; --tries) {
    const ino_t before = reads(act) ? inode_of(folder, path, 0) : 0;
    const Redirected file(act, folder, path, flags);
    const auto opened = open(file);
    const int descriptor = descriptor_of(opened);
    if (descriptor < 0) return opened;
    if (before != 0 && file.path() == path && tries > 1 &&
        inode_of(descriptor, "", AT_EMPTY_PATH) != before) {
      undo(opened);
      continue;
    }
    const bool is_diverted = !file.is_copy() && file.path() != path;
    if (act == Act::kUpdate) watch_for_writes(descriptor, folder, path, is_diverted);
    note_opening(descriptor, flags);
    order_writes(descriptor, flags);
    note_opener(descriptor, flags, caller);
    if (file.is_copy()) note_open_copy(descriptor, identity_of(folder, path));
    if ((act == Act::kWrite || act == Act::kUpdate) && file.path() == path)
      polder::write_notice::tell_of_open_file(descriptor,
                                              (flags & (O_APPEND | O_TRUNC)) == O_APPEND);
    return opened;
  }
}

// As a part of its caller, it sees the same return address.
[[gnu::always_inline]] inline int open_at(int folder, const char* path, int flags, mode_t mode) {
  const auto open = [&](const Redirected& file) {
    return POLDER_NEXT(openat)(folder, file.path(), file.without_if_copy(flags, O_NOFOLLOW), mode);
  };
  return open_checked(act_of(flags), folder, path, flags, __builtin_return_address(0), open,
                      ::close);
}

// At once, so that a library has next to no time to change between its loading and its check.
[[gnu::constructor]] void check_code() { polder::input_socket::report_loaded_code(); }

bool has_started = false;
[[gnu::constructor]] void note_start() { has_started = true; }

}  // namespace

#pragma GCC visibility push(default)
extern "C" {

void polder_redirects_reads() {}
void polder_imports_from(const char* path) { const Redirected code(Act::kImportFrom, path); }
void polder_observes(bool now) { polder::input_socket::is_observing = now; }
void polder_is_at(polder::input_socket::Place now) {
  polder::input_socket::place = now;
  ++polder::input_socket::moves;
}

int open(const char* path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const mode_t mode = mode_in(flags, rest);
  va_end(rest);
  return open_at(AT_FDCWD, path, flags, mode);
}

int openat(int folder, const char* path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const mode_t mode = mode_in(flags, rest);
  va_end(rest);
  return open_at(folder, path, flags, mode);
}

// Programs that were built with _FORTIFY_SOURCE call these two.
int __open_2(const char* path, int flags) { return open_at(AT_FDCWD, path, flags, 0); }
int __openat_2(int folder, const char* path, int flags) { return open_at(folder, path, flags, 0); }

FILE* fopen(const char* path, const char* mode) {
  const auto open = [&](const Redirected& file) { return POLDER_NEXT(fopen)(file.path(), mode); };
  return open_checked(act_of(mode), AT_FDCWD, path, flags_of(mode), __builtin_return_address(0),
                      open, std::fclose);
}

FILE* freopen(const char* path, const char* mode, FILE* stream) {
  const auto open = [&](const Redirected& file) {
    return POLDER_NEXT(freopen)(file.path(), mode, stream);
  };
  return open_checked(act_of(mode), AT_FDCWD, path, flags_of(mode), __builtin_return_address(0),
                      open, [](FILE*) {});
}

DIR* opendir(const char* path) { return POLDER_NEXT(opendir)(Redirected(Act::kList, path).path()); }

// These list folders without a call of `opendir` that this library would see.
DIR* fdopendir(int folder) {
  const Redirected listed(Act::kList, folder, ".");
  return POLDER_NEXT(fdopendir)(folder);
}

int scandir(const char* path, dirent*** names, int (*select)(const dirent*),
            int (*compare)(const dirent**, const dirent**)) {
  const int count =
      POLDER_NEXT(scandir)(Redirected(Act::kList, path).path(), names, select, compare);
  int shown = 0;
  for (int at = 0; at < count; ++at) {
    dirent* const entry = (*names)[at];
    if (is_hidden(entry->d_name)) {
      std::free(entry);
    } else {
      (*names)[shown++] = entry;
    }
  }
  return count < 0 ? count : shown;
}

int glob(const char* pattern, int flags, int (*on_error)(const char*, int),
         glob_t* found) noexcept {
  const std::size_t plain = std::strcspn(pattern, "*?[{");
  if (pattern[plain] != '\0' && plain < PATH_MAX) {
    polder::input_socket::Path folder{'.'};
    const auto* slash = static_cast<const char*>(::memrchr(pattern, '/', plain));
    if (slash != nullptr) std::memcpy(folder.data(), pattern, slash - pattern + 1);
    const bool descends = std::strchr(pattern + plain, '/') != nullptr;
    const Redirected listed(descends ? Act::kListAll : Act::kList, folder.data());
  }
  return POLDER_NEXT(glob)(pattern, flags, on_error, found);
}

int ftw(const char* path, __ftw_func_t visit, int descriptors) {
  return POLDER_NEXT(ftw)(Redirected(Act::kListAll, path).path(), visit, descriptors);
}

int nftw(const char* path, __nftw_func_t visit, int descriptors, int flags) {
  return POLDER_NEXT(nftw)(Redirected(Act::kListAll, path).path(), visit, descriptors, flags);
}

FTS* fts_open(char* const* paths, int options, int (*compare)(const FTSENT**, const FTSENT**)) {
  for (char* const* path = paths; *path != nullptr; ++path) {
    const Redirected listed(Act::kListAll, *path);
  }
  return POLDER_NEXT(fts_open)(paths, options, compare);
}

int stat(const char* path, struct stat* status) noexcept {
  return fstatat(AT_FDCWD, path, status, 0);
}

int fstat(int file, struct stat* status) noexcept {
  return with_identity(POLDER_NEXT(fstat)(file, status), status, original_of(file));
}

// Programs that were built against glibc 2.32 or older call these three.
int __lxstat(int /*version*/, const char* path, struct stat* status) { return lstat(path, status); }
int __xstat(int /*version*/, const char* path, struct stat* status) { return stat(path, status); }
int __fxstat(int /*version*/, int file, struct stat* status) { return fstat(file, status); }

int fstatat(int folder, const char* path, struct stat* status, int flags) noexcept {
  return examine(folder, path, flags, status, [&](const char* used, int how) {
    return POLDER_NEXT(fstatat)(folder, used, status, how);
  });
}

int statx(int folder, const char* path, int flags, unsigned mask, struct statx* status) noexcept {
  return examine(folder, path, flags, status, [&](const char* used, int how) {
    return POLDER_NEXT(statx)(folder, used, how, mask, status);
  });
}

int faccessat(int folder, const char* path, int mode, int flags) noexcept {
  if ((mode & (W_OK | X_OK)) != 0) return POLDER_NEXT(faccessat)(folder, path, mode, flags);
  const Redirected file = to_examine(folder, path, flags);
  return POLDER_NEXT(faccessat)(folder, file.path(), mode,
                                file.without_if_copy(flags, AT_SYMLINK_NOFOLLOW));
}

int access(const char* path, int mode) noexcept { return faccessat(AT_FDCWD, path, mode, 0); }

int euidaccess(const char* path, int mode) noexcept {
  return faccessat(AT_FDCWD, path, mode, AT_EACCESS);
}

int lstat(const char* path, struct stat* status) noexcept {
  return fstatat(AT_FDCWD, path, status, AT_SYMLINK_NOFOLLOW);
}

ssize_t readlink(const char* path, char* target, size_t size) noexcept {
  return POLDER_NEXT(readlink)(Redirected(Act::kResolve, path, kLooksAtName).path(), target, size);
}

// Not by POLDER_NEXT, which may find an older version of it.
char* realpath(const char* path, char* resolved) noexcept {
  const Redirected link(Act::kResolve, path);
  char* const real = ::canonicalize_file_name(path);
  if (real == nullptr || resolved == nullptr) return real;
  std::snprintf(resolved, PATH_MAX, "%s", real);
  std::free(real);
  return resolved;
}

int renameat2(int from_folder, const char* from, int folder, const char* to,
              unsigned flags) noexcept {
  polder::write_notice::tell_of_removal(from_folder, from);
  polder::write_notice::tell_of_removal(folder, to);
  std::array<polder::input_socket::Path, 2> others{};
  if (divert_rename(from_folder, from, folder, to, others))
    return unless_done_before(
        POLDER_NEXT(renameat2)(AT_FDCWD, others[0].data(), AT_FDCWD, others[1].data(), flags),
        ENOENT);
  polder::input_socket::ask(Act::kRemove, from_folder, from, others[0]);
  if (polder::input_socket::ask(Act::kWrite, folder, to, {kLooksAtName, from_folder, from},
                                others[0]) == others[0].data()) {
    from = others[0].data();
    if (std::strcmp(from, kDone) == 0) return 0;
  }
  const int result = despite_books(
      folder, to, [&] { return POLDER_NEXT(renameat2)(from_folder, from, folder, to, flags); });
  if (result == 0) polder::write_notice::tell_of_name(folder, to);
  return unless_done_before(result, ENOENT);
}

int renameat(int from_folder, const char* from, int folder, const char* to) noexcept {
  return renameat2(from_folder, from, folder, to, 0);
}

int rename(const char* from, const char* to) noexcept {
  return renameat2(AT_FDCWD, from, AT_FDCWD, to, 0);
}

int unlinkat(int folder, const char* path, int flags) noexcept {
  polder::write_notice::tell_of_removal(folder, path);
  const Redirected file(Act::kRemove, folder, path, kRemoves);
  if (file.is_done()) return 0;
  if (flags == AT_REMOVEDIR && is_books(path))  // `rm -r` sees them
    polder::write_notice::tell_of_name(folder, path);
  const auto call = [&] { return POLDER_NEXT(unlinkat)(folder, file.path(), flags); };
  return unless_done_before(despite_books(folder, file.path(), call), ENOENT);
}

int unlink(const char* path) noexcept { return unlinkat(AT_FDCWD, path, 0); }
int rmdir(const char* path) noexcept { return unlinkat(AT_FDCWD, path, AT_REMOVEDIR); }

int remove(const char* path) noexcept {
  polder::write_notice::tell_of_removal(AT_FDCWD, path);
  const Redirected file(Act::kRemove, path, kRemoves);
  if (file.is_done()) return 0;
  const auto call = [&] { return POLDER_NEXT(remove)(file.path()); };
  return unless_done_before(despite_books(AT_FDCWD, file.path(), call), ENOENT);
}

int truncate(const char* path, off_t length) noexcept {
  const Redirected file(Act::kWrite, path, length == 0 ? O_RDWR | O_TRUNC : O_RDWR);
  return file.tell_of_write(AT_FDCWD, POLDER_NEXT(truncate)(file.path(), length));
}

// A replay may have only a shadow of the file.
int fchmodat(int folder, const char* path, mode_t mode, int flags) noexcept {
  const Redirected file(Act::kSetAttribute, folder, path, kLooksAtName);
  return POLDER_NEXT(fchmodat)(folder, file.path(), mode, flags);
}

int chmod(const char* path, mode_t mode) noexcept { return fchmodat(AT_FDCWD, path, mode, 0); }

int utimensat(int folder, const char* path, const timespec times[2], int flags) noexcept {
  const Redirected file(Act::kSetAttribute, folder, path, kLooksAtName);
  return POLDER_NEXT(utimensat)(folder, file.path(), times, flags);
}

int chdir(const char* path) noexcept {
  const Redirected folder(Act::kSetAttribute, path);
  // Not through POLDER_NEXT: the child of a fork may not call dlsym().
  return static_cast<int>(::syscall(SYS_chdir, folder.is_copy() ? folder.path() : path));
}

// The C library draws the name, and then misses a folder of which a replay has only a shadow.
[[gnu::always_inline]] static inline int open_temporary(char* pattern, int suffix_bytes,
                                                        int flags) {
  const int file = POLDER_NEXT(mkostemps)(pattern, suffix_bytes, flags);
  if (file >= 0) note_opener(file, O_RDWR, __builtin_return_address(0));
  if (file >= 0 || errno != ENOENT) return file;
  return open_at(AT_FDCWD, pattern, (flags & ~O_ACCMODE) | O_RDWR | O_CREAT | O_EXCL, 0600);
}

int mkostemps(char* pattern, int suffix, int flags) {
  return open_temporary(pattern, suffix, flags);
}
int mkostemp(char* pattern, int flags) { return open_temporary(pattern, 0, flags); }
int mkstemps(char* pattern, int suffix_bytes) { return open_temporary(pattern, suffix_bytes, 0); }
int mkstemp(char* pattern) { return open_temporary(pattern, 0, 0); }

int mkdirat(int folder, const char* path, mode_t mode) noexcept {
  const Redirected made(Act::kMake, folder, path, kMakes);
  const int result = POLDER_NEXT(mkdirat)(folder, made.path(), mode);
  polder::write_notice::tell_of_folder(folder, made.path());
  // The agent has made it again since the program removed it.
  if (result != 0 && errno == EEXIST && holds_only_books(folder, made.path())) return 0;
  return unless_done_before(result, EEXIST);
}

int mkdir(const char* path, mode_t mode) noexcept {
  // A sanitizer makes each folder of its `log_path` before its stand-ins for the C library work.
  if (!has_started && ::syscall(SYS_faccessat, AT_FDCWD, path, F_OK) == 0) {
    errno = EEXIST;
    return -1;
  }
  return mkdirat(AT_FDCWD, path, mode);
}

int symlinkat(const char* target, int folder, const char* path) noexcept {
  const Redirected link(Act::kMake, folder, path, kMakes);
  const int result = POLDER_NEXT(symlinkat)(target, folder, link.path());
  return unless_done_before(link.tell_of_write(folder, result), EEXIST);
}

int symlink(const char* target, const char* path) noexcept {
  return symlinkat(target, AT_FDCWD, path);
}

int linkat(int from_folder, const char* from, int folder, const char* to, int flags) noexcept {
  polder::input_socket::Path other;
  const bool has_source = has_name(from) && std::strstr(from, "/proc/") != from;
  if (has_source && polder::input_socket::ask(Act::kMake, folder, to, {kMakes, from_folder, from},
                                              other) == other.data()) {
    from = other.data();
    if (std::strcmp(from, kDone) == 0) return 0;
  }
  const int result = POLDER_NEXT(linkat)(from_folder, from, folder, to, flags);
  if (result == 0) polder::write_notice::tell_of_name(folder, to);
  return result;
}

int link(const char* from, const char* to) noexcept {
  return linkat(AT_FDCWD, from, AT_FDCWD, to, 0);
}

int creat(const char* path, mode_t mode) {
  return open_at(AT_FDCWD, path, O_CREAT | O_WRONLY | O_TRUNC, mode);
}

}  // extern "C"
#pragma GCC visibility pop

// On a 64-bit system, the names for large files mean the same.
asm(R"(
  .macro also name, same
    .globl \name
    .set \name, \same
  .endm
  also open64, open
  also openat64, openat
  also __open64_2, __open_2
  also __openat64_2, __openat_2
  also fopen64, fopen
  also freopen64, freopen
  also creat64, creat
  also mkstemp64, mkstemp
  also mkstemps64, mkstemps
  also mkostemp64, mkostemp
  also mkostemps64, mkostemps
  also scandir64, scandir
  also glob64, glob
  also ftw64, ftw
  also nftw64, nftw
  also fts64_open, fts_open
  also stat64, stat
  also lstat64, lstat
  also truncate64, truncate
  also eaccess, euidaccess
  also __lxstat64, __lxstat
  also __xstat64, __xstat
  also fstat64, fstat
  also __fxstat64, __fxstat
  also fstatat64, fstatat
)");
