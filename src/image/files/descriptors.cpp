#include "image/files/descriptors.hpp"

#include <dirent.h>

#include <filesystem>
#include <ranges>

#include "image/files/reading.hpp"

namespace polder::image {
namespace {

using enum OpenFile::Kind;
using enum Change::Kind;

const std::map<std::string, int> kNamesOfDescriptors{
    {"/dev/stdin", STDIN_FILENO}, {"/dev/stdout", STDOUT_FILENO}, {"/dev/stderr", STDERR_FILENO}};

bool is_plain_device(const std::string& path) {
  return path == "/dev/urandom" || path == "/dev/random" || path == "/dev/zero";
}

}  // namespace

Descriptors::Descriptors(FileSystem& disk, StandardStreams& streams, ObservedLog& log,
                         AddressSpace& memory)
    : disk_(disk), streams_(streams), log_(log), memory_(memory) {
  add({kInput, "/dev/stdin", O_RDONLY});
  add({kOutput, "/dev/stdout", O_WRONLY});
  add({kError, "/dev/stderr", O_WRONLY});
}

OpenFile& Descriptors::operator[](int descriptor) {
  const auto number = numbers_.find(descriptor);
  if (number == numbers_.end()) throw CallFails{EBADF};
  return files_.at(number->second);
}

std::string Descriptors::resolve(int folder, const char* path) {
  namespace fs = std::filesystem;
  if (*path == '\0') throw CallFails{ENOENT};
  fs::path plain;
  for (const fs::path& part :
       fs::path(folder == AT_FDCWD ? folder_ : (*this)[folder].path) / path) {
    const bool goes_back = part == ".." && plain.has_filename() && plain.filename() != "..";
    if (goes_back && S_ISDIR(disk_.status(plain, false).mode)) {
      plain = plain.parent_path();
    } else if (part != "." && !part.empty()) {
      plain /= part;
    }
  }
  return plain.empty() ? "." : plain.string();
}

long Descriptors::change_folder(const std::string& path) {
  const FileStatus status = disk_.status(path);
  if (!S_ISDIR(status.mode)) return status.exists() ? -ENOTDIR : -status.error;
  folder_ = path;
  return 0;
}

long Descriptors::add(OpenFile file) {
  const int number = files_.empty() ? 0 : files_.rbegin()->first + 1;
  files_[number] = std::move(file);
  int descriptor = 0;
  while (!numbers_.try_emplace(descriptor, number).second) ++descriptor;
  return descriptor;
}

long Descriptors::open(const std::string& path, int flags, mode_t mode) {
  if (const auto known = kNamesOfDescriptors.find(path); known != kNamesOfDescriptors.end())
    return duplicate(known->second, 0);
  if (path == "/dev/null") return add({kNull, path, flags});
  if ((flags & O_TMPFILE) == O_TMPFILE) return -EOPNOTSUPP;  // callers then make and remove a name
  OpenFile file{kNamed, path, flags};
  const long result = open_named(file, mode);
  return result < 0 ? result : add(std::move(file));
}

long Descriptors::open_named(OpenFile& file, mode_t mode) {
  const std::string& path = file.path;
  const bool creates = (file.flags & O_CREAT) != 0;
  const bool must_be_new = creates && (file.flags & O_EXCL) != 0;
  if (const long made = must_be_new ? disk_.await({kCreateNew, path, mode}) : 0; made < 0)
    return made;
  const FileStatus status = disk_.status(path);
  const bool is_new = creates && status.error == ENOENT;
  const bool is_folder = S_ISDIR(status.mode);
  if (!status.exists() && !is_new) return -status.error;
  if (is_folder && file.writes()) return -EISDIR;
  if (!is_folder && (file.flags & O_DIRECTORY) != 0) return -ENOTDIR;
  if (!is_new && !is_folder && !S_ISREG(status.mode) && (file.writes() || !is_plain_device(path))) {
    throw UsageError("the program opens " + path +
                     ", and a replay cannot repeat what passes through a pipe or a device. Use a "
                     "plain file");
  }
  const long allowed =
      is_new ? disk_.access(folder_of(path), W_OK)
             : disk_.access(path, (file.reads() ? R_OK : 0) | (file.writes() ? W_OK : 0));
  if (allowed < 0) return allowed;
  if (is_new || must_be_new || (file.writes() && (file.flags & O_TRUNC) != 0)) {
    disk_.hold({kCreate, path, mode});
    if (must_be_new || (file.flags & O_TRUNC) != 0) disk_.hold({kResize, path, 0});
  } else {
    file.size_at_opening = is_folder ? 0 : status.size;
  }
  return 0;
}

long Descriptors::close(int descriptor) {
  OpenFile& file = (*this)[descriptor];
  const int number = numbers_.extract(descriptor).mapped();
  if (std::ranges::count(std::views::values(numbers_), number) > 0) return 0;
  if (file.kind == kNamed && file.writes()) disk_.note_closed(file.path);
  file.content.resize(memory_, 0);
  files_.erase(number);
  return 0;
}

long Descriptors::duplicate(int descriptor, int lowest) {
  if (!numbers_.contains(descriptor)) return -EBADF;
  while (!numbers_.try_emplace(lowest, numbers_[descriptor]).second) ++lowest;
  return lowest;
}

long Descriptors::duplicate_onto(int descriptor, int target) {
  if (!numbers_.contains(descriptor) || target < 0) return -EBADF;
  if (descriptor == target) return target;
  if (numbers_.contains(target)) close(target);
  return duplicate(descriptor, target);
}

long Descriptors::read(int descriptor, std::span<char> room, std::optional<std::uint64_t> offset) {
  OpenFile& file = (*this)[descriptor];
  if (!file.reads()) return -EBADF;
  if (file.kind == kInput) {
    file.content.write(memory_, 0, streams_.read_input());
    file.kind = kNameless;
  }
  const std::uint64_t start = offset.value_or(file.position);
  const std::string_view content = file.content.bytes();
  const long size = file.kind == kNamed
                        ? read_named(disk_, log_, file, start, room)
                        : content.copy(room.data(), room.size(), std::min(start, content.size()));
  if (!offset && size > 0) file.position += size;
  return size;
}

long Descriptors::write(int descriptor, std::string_view bytes,
                        std::optional<std::uint64_t> offset) {
  OpenFile& file = (*this)[descriptor];
  if (!file.writes()) return -EBADF;
  if (bytes.empty()) return 0;
  const bool appends = (file.flags & O_APPEND) != 0;
  const std::uint64_t start = appends ? status(descriptor).size : offset.value_or(file.position);
  if (file.kind == kOutput && streams_.has_much_output()) throw NeedsBoundary{};
  if (file.kind == kOutput) streams_.write_output(bytes);
  if (file.kind == kError) streams_.write_error(bytes);
  if (file.kind == kNameless) file.content.write(memory_, start, bytes);
  if (file.kind == kNamed)
    disk_.hold({appends ? kAppend : kWrite, file.path, start, std::string(bytes)});
  if (!offset) file.position = start + bytes.size();
  return std::ssize(bytes);
}

long Descriptors::read_folder(int descriptor, std::span<char> room) {
  OpenFile& folder = (*this)[descriptor];
  if (folder.position == 0) {
    const std::string listing = list_folder(disk_, folder.path);
    folder.content.resize(memory_, 0);
    folder.content.write(memory_, 0, listing);
  }
  const std::string_view rest = folder.content.bytes().substr(folder.position);
  std::size_t size = 0;
  while (size < rest.size()) {
    const std::size_t next = size + reinterpret_cast<const dirent*>(&rest[size])->d_reclen;
    if (next > room.size()) break;
    size = next;
  }
  folder.position += size;
  return static_cast<long>(rest.copy(room.data(), size));
}

long Descriptors::seek(int descriptor, std::int64_t offset, int whence) {
  OpenFile& file = (*this)[descriptor];
  if (file.is_stream()) return -ESPIPE;
  if (whence == SEEK_CUR) offset += file.position;
  if (whence == SEEK_END) offset += status(descriptor).size;
  if (offset < 0 || whence < SEEK_SET || whence > SEEK_END) return -EINVAL;
  file.position = offset;
  return offset;
}

long Descriptors::resize(int descriptor, std::uint64_t size) {
  OpenFile& file = (*this)[descriptor];
  if (!file.writes() || file.is_stream()) return -EINVAL;
  if (file.kind == kNameless) file.content.resize(memory_, size);
  if (file.kind == kNamed) disk_.hold({kResize, file.path, size});
  return 0;
}

long Descriptors::sync(int descriptor) {
  const OpenFile& file = (*this)[descriptor];
  if (file.kind == kNamed && file.writes()) disk_.hold({kSync, file.path});
  return 0;
}

FileStatus Descriptors::status(int descriptor) {
  const OpenFile& file = (*this)[descriptor];
  if (file.kind == kNamed) return disk_.status(file.path);
  const mode_t type = file.is_stream() ? S_IFIFO : file.kind == kNull ? S_IFCHR : S_IFREG;
  return {.mode = type | S_IRUSR | S_IWUSR, .size = file.content.bytes().size()};
}

// A file that is open outlives its name, and from then on it lives in the image.
void Descriptors::take_name(const std::string& path) {
  for (OpenFile& file : std::views::values(files_)) {
    if (file.kind != kNamed || file.path != path) continue;
    const FileStatus status = disk_.status(path);
    if (!S_ISREG(status.mode)) continue;
    std::string content(file.reads() ? status.size : 0, '\0');
    if (!content.empty()) read_named(disk_, log_, file, 0, content);
    file.content.write(memory_, 0, content);
    file.kind = kNameless;
  }
}

long Descriptors::remove(const std::string& path, int flags) {
  take_name(path);
  return disk_.await({kRemove, path, static_cast<std::uint64_t>(flags)});
}

long Descriptors::rename(const std::string& from, const std::string& to) {
  if (from != to) take_name(to);
  const long result = disk_.await({kRename, from, 0, to});
  if (result < 0) return result;
  for (OpenFile& file : std::views::values(files_)) file.path = renamed(file.path, from, to);
  return 0;
}

void Descriptors::prepare_save() {
  for (OpenFile& file : std::views::values(files_)) {
    if (disk_.has_written(file.path)) {
      file.beginning.reset();
    } else if (file.kind == kNamed && file.reads() && file.size_at_opening > 0) {
      note_beginning(file);
    }
  }
}

}  // namespace polder::image
