#include "image/files/file_calls.hpp"

#include <sys/statfs.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <filesystem>

#include "image/job/clocks.hpp"

namespace polder::image {
namespace {

using enum Change::Kind;

// The newer call that does the same.
SystemCall with_folder(const SystemCall& call) {
  switch (call.number) {
    case SYS_open:
      return {SYS_openat, {AT_FDCWD, call[0], call[1], call[2]}};
    case SYS_creat:
      return {SYS_openat, {AT_FDCWD, call[0], O_WRONLY | O_CREAT | O_TRUNC, call[1]}};
    case SYS_stat:
      return {SYS_newfstatat, {AT_FDCWD, call[0], call[1]}};
    case SYS_lstat:
      return {SYS_newfstatat, {AT_FDCWD, call[0], call[1], AT_SYMLINK_NOFOLLOW}};
    case SYS_access:
      return {SYS_faccessat, {AT_FDCWD, call[0], call[1]}};
    case SYS_readlink:
      return {SYS_readlinkat, {AT_FDCWD, call[0], call[1], call[2]}};
    case SYS_mkdir:
      return {SYS_mkdirat, {AT_FDCWD, call[0], call[1]}};
    case SYS_chmod:
      return {SYS_fchmodat, {AT_FDCWD, call[0], call[1]}};
    case SYS_unlink:
      return {SYS_unlinkat, {AT_FDCWD, call[0]}};
    case SYS_rmdir:
      return {SYS_unlinkat, {AT_FDCWD, call[0], AT_REMOVEDIR}};
    case SYS_rename:
      return {SYS_renameat, {AT_FDCWD, call[0], AT_FDCWD, call[1]}};
    case SYS_link:
      return {SYS_linkat, {AT_FDCWD, call[0], AT_FDCWD, call[1]}};
    case SYS_symlink:
      return {SYS_symlinkat, {call[0], AT_FDCWD, call[1]}};
    default:
      return call;
  }
}

// The bytes that an argument and the next one give.
std::span<char> room(const SystemCall& call, std::size_t place) {
  return {call.pointer(place), static_cast<std::size_t>(call[place + 1])};
}

std::string_view text(const SystemCall& call, std::size_t place) {
  return {call.pointer(place), room(call, place).size()};
}

long read_scattered(Descriptors& files, int descriptor, std::span<const iovec> parts) {
  long total = 0;
  for (const iovec& part : parts) {
    const long size = files.read(descriptor, {static_cast<char*>(part.iov_base), part.iov_len});
    if (size < 0) return size;
    total += size;
  }
  return total;
}

std::string gathered(std::span<const iovec> parts) {
  std::string bytes;
  for (const iovec& part : parts) bytes.append(static_cast<char*>(part.iov_base), part.iov_len);
  return bytes;
}

long describe_file_system(FileSystem& disk, const std::string& path, char* out) {
  const auto [result, bytes] = disk.look_at(path, SYS_statfs, [&] {
    struct statfs found {};
    const long result = or_error(::statfs(path.c_str(), &found));
    return std::pair(result, std::string(chars_in(core::bytes_of(found))));
  });
  bytes.copy(out, bytes.size());
  return result;
}

}  // namespace

std::optional<long> FileCalls::serve(const SystemCall& call) {
  const std::optional<long> result = serve_by_descriptor(call);
  return result ? result : serve_by_path(with_folder(call));
}

std::optional<long> FileCalls::serve_by_descriptor(const SystemCall& call) {
  const int descriptor = call.integer(0);
  const auto parts = [&] { return std::span(call.pointer<const iovec>(1), call.integer(2)); };
  switch (call.number) {
    case SYS_read:
      return files_.read(descriptor, room(call, 1));
    case SYS_pread64:
      return files_.read(descriptor, room(call, 1), call[3]);
    case SYS_readv:
      return read_scattered(files_, descriptor, parts());
    case SYS_write:
      return files_.write(descriptor, text(call, 1));
    case SYS_pwrite64:
      return files_.write(descriptor, text(call, 1), call[3]);
    case SYS_writev:
      return files_.write(descriptor, gathered(parts()));
    case SYS_getdents64:
      return files_.read_folder(descriptor, room(call, 1));
    case SYS_lseek:
      return files_.seek(descriptor, call[1], call.integer(2));
    case SYS_ftruncate:
      return files_.resize(descriptor, call[1]);
    case SYS_fsync:
    case SYS_fdatasync:
      return files_.sync(descriptor);
    case SYS_fstat:
      return status(descriptor, "", *call.pointer<struct stat>(1), AT_EMPTY_PATH);
    case SYS_fstatfs:
      return describe_file_system(disk_, files_.node_of(files_[descriptor]).path, call.pointer(1));
    case SYS_fchmod:
      return disk_.set_mode(files_.node_of(files_[descriptor]), call[1]);
    case SYS_fchdir:
      return files_.change_folder(files_.present_path(descriptor));
    case SYS_fcntl:
      return control(descriptor, call.integer(1), call.integer(2));
    case SYS_ioctl:
      return -ENOTTY;
    case SYS_dup:
      return files_.duplicate(descriptor, 0);
    case SYS_dup2:
    case SYS_dup3:
      return files_.duplicate_onto(descriptor, call.integer(1));
    case SYS_close:
      return files_.close(descriptor);
    default:
      return std::nullopt;
  }
}

std::optional<long> FileCalls::serve_by_path(const SystemCall& call) {
  const auto path = [&](std::size_t place) {
    return files_.resolve(call.integer(place), call.pointer(place + 1));
  };
  const auto only_path = [&] { return files_.resolve(AT_FDCWD, call.pointer(0)); };
  const auto mode = static_cast<mode_t>(call[2]);
  switch (call.number) {
    case SYS_openat:
      if ((call[2] & O_CREAT) != 0 && must_be_folder(call.pointer(1))) return -EISDIR;
      return files_.open(path(0), call.integer(2), call[3]);
    case SYS_newfstatat:
      return status(call.integer(0), call.pointer(1), *call.pointer<struct stat>(2), call[3]);
    case SYS_faccessat:
    case SYS_faccessat2:
      return disk_.access(path(0), call.integer(2));
    case SYS_readlinkat:
      return read_link(path(0), room(call, 2));
    case SYS_mkdirat:
      return disk_.await({kMakeFolder, path(0), mode});
    case SYS_fchmodat:
      return disk_.await({kSetMode, path(0), mode});
    case SYS_unlinkat:
      return disk_.await({kRemove, path(0), static_cast<std::uint64_t>(call.integer(2))});
    case SYS_renameat:
      return files_.rename(path(0), path(2));
    case SYS_linkat:
      return disk_.await({kLink, path(2), static_cast<std::uint64_t>(call.integer(4)), path(0)});
    case SYS_symlinkat:
      return disk_.await({kSymlink, path(1), 0, call.pointer(0)});
    case SYS_truncate:
      return truncate(only_path(), call[1]);
    case SYS_statfs:
      return describe_file_system(disk_, only_path(), call.pointer(1));
    case SYS_chdir:
      return files_.change_folder(only_path());
    case SYS_getcwd:
      return current_folder(room(call, 0));
    default:
      return std::nullopt;
  }
}

long FileCalls::truncate(const std::string& path, std::int64_t size) {
  if (size < 0) return -EINVAL;
  const long descriptor = files_.open(path, O_WRONLY, 0);
  if (descriptor < 0) return descriptor;
  try {
    files_.resize(descriptor, size);
  } catch (const NeedsBoundary&) {
    files_.close(descriptor);
    throw;
  }
  return files_.close(descriptor);
}

long FileCalls::control(int descriptor, int command, int argument) {
  OpenFile& file = files_[descriptor];
  switch (command) {
    case F_DUPFD:
    case F_DUPFD_CLOEXEC:
      return files_.duplicate(descriptor, argument);
    case F_GETFL:
      return file.flags & (O_ACCMODE | O_APPEND);
    case F_SETFL:
      file.flags = (file.flags & ~O_APPEND) | (argument & O_APPEND);
      return 0;
    case F_GETFD:
    case F_SETFD:
      return 0;
    default:
      return -ENOSYS;  // as from a file system without locks
  }
}

long FileCalls::status(int folder, const char* path, struct stat& out, int flags) {
  const bool is_open = (flags & AT_EMPTY_PATH) != 0 && *path == '\0';
  const FileStatus found =
      is_open ? files_.status(folder)
              : disk_.status(files_.resolve(folder, path), (flags & AT_SYMLINK_NOFOLLOW) == 0);
  if (!found.exists()) return -found.error;
  out = {.st_dev = 1, .st_ino = found.inode, .st_nlink = 1, .st_mode = found.mode};
  out.st_uid = ::getuid();
  out.st_gid = ::getgid();
  out.st_size = found.size;
  out.st_blksize = 1 << 16;  // of the C library's buffers. A system call is dear here
  out.st_blocks = (found.size + S_BLKSIZE - 1) / S_BLKSIZE;
  out.st_atim = out.st_mtim = out.st_ctim = to_timespec(Nanoseconds(found.changed_ns));
  return 0;
}

long FileCalls::read_link(const std::string& path, std::span<char> room) {
  if (path == "/proc/self/exe") return program_.copy(room.data(), room.size());
  const auto [size, target] = disk_.look_at(path, SYS_readlink, [&] {
    const long size = or_error(::readlink(path.c_str(), room.data(), room.size()));
    return std::pair(size, std::string(room.data(), std::max(size, 0L)));
  });
  target.copy(room.data(), room.size());
  return size;
}

long FileCalls::current_folder(std::span<char> room) {
  const std::string folder = files_.resolve(AT_FDCWD, ".");
  const std::string path = disk_.look_at(
      folder, SYS_getcwd, [&] { return std::filesystem::canonical(folder).string() + '\0'; });
  return path.size() > room.size() ? -ERANGE : path.copy(room.data(), room.size());
}

}  // namespace polder::image
