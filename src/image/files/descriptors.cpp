#include "image/files/descriptors.hpp"

#include <dirent.h>

#include <filesystem>
#include <ranges>

namespace polder::image {
namespace {

using enum OpenFile::Kind;
using enum Change::Kind;

const std::map<std::string, int> kNamesOfDescriptors{
    {"/dev/stdin", STDIN_FILENO}, {"/dev/stdout", STDOUT_FILENO}, {"/dev/stderr", STDERR_FILENO}};

constexpr auto kNamelessIn04 = OpenFile::Kind{1};

struct OpenFileOf04 {
  OpenFile::Kind kind{};
  std::string path;
  int flags = 0;
  std::uint64_t position = 0;
  std::uint64_t size_at_opening = 0;
  ImageBuffer content;
  std::optional<Beginning> beginning;
  POLDER_FIELDS(kind, path, flags, position, size_at_opening, content, beginning)
};

bool is_plain_device(const std::string& path) {
  return path == "/dev/urandom" || path == "/dev/random" || path == "/dev/zero";
}

mode_t mode_in_image(const OpenFile& file) {
  return (file.is_stream() ? S_IFIFO : file.kind == kNull ? S_IFCHR : S_IFREG) | S_IRUSR | S_IWUSR;
}

}  // namespace

Descriptors::Descriptors(FileSystem& disk, MappedFiles& mapped, StandardStreams& streams,
                         ObservedLog& log, AddressSpace& memory)
    : disk_(disk), mapped_(mapped), streams_(streams), log_(log), memory_(memory) {
  add_special(kInput, "/dev/stdin", O_RDONLY);
  add_special(kOutput, "/dev/stdout", O_WRONLY);
  add_special(kError, "/dev/stderr", O_WRONLY);
}

// It had no nodes, and knew an open file by its path.
void Descriptors::read_save_of_0_4(Decoder& in) {
  std::map<int, OpenFileOf04> saved;
  in(saved, numbers_, folder_);
  files_.clear();
  FileNodes& nodes = disk_.nodes();
  nodes.all().clear();
  for (const auto& [number, old] : saved) {
    const bool is_named = old.kind == kFile;
    const FileNode* const same = is_named ? nodes.named(old.path) : nullptr;
    FileNode& node = nodes.use(
        same != nullptr ? same->number : nodes.unused_number(number_of_path(old.path)), old.path);
    const OpenFile& file =
        files_[number] = {old.kind == kNamelessIn04 ? kFile : old.kind, node.number, old.flags,
                          old.position, is_named ? old.content : ImageBuffer()};
    node.is_read |= file.reads();
    node.is_written |= file.writes();
    ++node.openings;
    node.writers += file.writes();
    node.is_in_image = !is_named;
    node.mode = mode_in_image(file);
    node.size_at_opening = std::max(node.size_at_opening, old.size_at_opening);
    if (!is_named) node.content = old.content;
    if (old.beginning) node.beginning = old.beginning;
  }
}

OpenFile& Descriptors::file_of(int descriptor) {
  const auto number = numbers_.find(descriptor);
  if (number == numbers_.end()) throw CallFails{EBADF};
  return files_.at(number->second);
}

OpenFile& Descriptors::operator[](int descriptor) {
  OpenFile& file = file_of(descriptor);
  log_.take_turn(file.node);
  return file;
}

std::string Descriptors::present_path(int descriptor) {
  FileNode& node = node_of((*this)[descriptor]);
  if (!disk_.has_result() && !disk_.follow(node))
    throw CallFails{node.is_in_image ? ENOTDIR : ENOENT};
  return node.path;
}

std::string Descriptors::resolve(int folder, const char* path) {
  namespace fs = std::filesystem;
  if (*path == '\0') throw CallFails{ENOENT};
  log_.take_turn(short_digest(path));
  fs::path plain;
  for (const fs::path& part :
       fs::path(folder == AT_FDCWD || *path == '/' ? folder_ : present_path(folder)) / path) {
    const bool goes_back = part == ".." && plain.has_filename() && plain.filename() != "..";
    // A call that is made again for its result may have renamed that folder.
    if (goes_back && (S_ISDIR(disk_.status(plain, false).mode) ||
                      (disk_.has_result() && disk_.type_of_entry(plain) == 0))) {
      plain = plain.parent_path();
    } else if (part != "." && !part.empty()) {
      plain /= part;
    }
  }
  if (plain.empty()) return ".";
  if (must_be_folder(path) && !disk_.has_result() && S_ISREG(disk_.type_of_entry(plain, true)))
    throw CallFails{ENOTDIR};
  return plain;
}

long Descriptors::change_folder(const std::string& path) {
  const FileStatus status = disk_.status(path);
  if (!S_ISDIR(status.mode)) return status.exists() ? -ENOTDIR : -status.error;
  folder_ = path;
  return 0;
}

long Descriptors::add(OpenFile file) {
  const int number = files_.empty() ? 0 : files_.rbegin()->first + 1;
  files_[number] = file;
  ++node_of(file).openings;
  node_of(file).writers += file.writes();
  int descriptor = 0;
  while (!numbers_.try_emplace(descriptor, number).second) ++descriptor;
  return descriptor;
}

long Descriptors::add_special(OpenFile::Kind kind, const std::string& path, int flags) {
  FileNode& node = disk_.nodes().use(number_of_path(path), path);
  const OpenFile file{kind, node.number, flags};
  node.is_in_image = true;
  node.mode = mode_in_image(file);
  return add(file);
}

long Descriptors::foresee_failure(const std::string& path, const FileStatus& status,
                                  const OpenFile& file) {
  const bool creates = (file.flags & O_CREAT) != 0;
  const bool writes = file.writes() || (file.flags & O_TRUNC) != 0;
  const bool is_folder = S_ISDIR(status.mode);
  if ((file.flags & O_NOFOLLOW) != 0 && S_ISLNK(disk_.type_of_entry(path)))
    return (file.flags & O_DIRECTORY) != 0 ? -ENOTDIR : -ELOOP;
  if (!status.exists())
    return creates && status.error == ENOENT ? disk_.may_create(path) : -status.error;
  if (is_folder && (writes || creates)) return -EISDIR;
  if (!is_folder && (file.flags & O_DIRECTORY) != 0) return -ENOTDIR;
  if (!is_folder && !S_ISREG(status.mode) && (file.writes() || !is_plain_device(path))) {
    throw UsageError("the program opens " + path +
                     ", and a replay cannot repeat what passes through a pipe or a device. Use a "
                     "plain file");
  }
  const long allowed = disk_.access(path, (file.reads() ? R_OK : 0) | (writes ? W_OK : 0));
  return creates && (file.flags & O_EXCL) != 0 ? 0 : allowed;  // its mode binds only later openings
}

long Descriptors::open(const std::string& path, int flags, mode_t mode) {
  if (const auto known = kNamesOfDescriptors.find(path); known != kNamesOfDescriptors.end())
    return duplicate(known->second, 0);
  if (path == "/dev/null") return add_special(kNull, path, flags);
  if ((flags & O_TMPFILE) == O_TMPFILE) return -EOPNOTSUPP;  // callers then make and remove a name
  const bool must_be_new = (flags & O_CREAT) != 0 && (flags & O_EXCL) != 0;
  if (const long made = must_be_new ? disk_.await({kCreateNew, path, mode}) : 0; made < 0)
    return made;
  OpenFile file{.flags = flags};
  const FileStatus status = disk_.status(path);
  if (const long failure = foresee_failure(path, status, file); failure < 0) return failure;
  const bool empties = must_be_new || ((flags & O_TRUNC) != 0 && !S_ISCHR(status.mode));
  FileNode& node = disk_.open(path, status, file.reads(), file.writes() || empties);
  try {
    if (empties || !status.exists()) disk_.change(node, kCreate, mode);
    if (empties) disk_.change(node, kResize, 0);
  } catch (...) {  // the call will be made again
    disk_.nodes().release(node);
    throw;
  }
  if (empties) {
    node.size_at_opening = 0;
    mapped_.note_change(node, 0, status.size);
  }
  file.node = node.number;
  return add(file);
}

long Descriptors::close(int descriptor) {
  OpenFile& file = (*this)[descriptor];
  const int number = numbers_.extract(descriptor).mapped();
  if (std::ranges::count(std::views::values(numbers_), number) > 0) return 0;
  if (file.writes()) disk_.note_closed(node_of(file));
  --node_of(file).openings;
  node_of(file).writers -= file.writes();
  disk_.nodes().release(node_of(file));
  file.entries.resize(memory_, 0);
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
  FileNode& node = node_of(file);
  if (file.kind == kInput) {
    node.content.write(memory_, 0, streams_.read_input());
    file.kind = kFile;
    node.mode = mode_in_image(file);
  }
  disk_.require_quick_reads(node);
  const long size = disk_.read(node, offset.value_or(file.position), room);
  if (!offset && size > 0) file.position += size;
  return size;
}

long Descriptors::write(int descriptor, std::string_view bytes,
                        std::optional<std::uint64_t> offset) {
  OpenFile& file = file_of(descriptor);
  if (!file.writes()) return -EBADF;
  if (bytes.empty()) return 0;
  log_.take_turns_to_write(file.node, bytes.size());
  const bool appends = (file.flags & O_APPEND) != 0;
  const std::uint64_t start =
      appends ? disk_.status(node_of(file)).size : offset.value_or(file.position);
  if (file.kind == kOutput && streams_.has_much_output()) throw NeedsBoundary{};
  if (file.kind == kOutput) streams_.write_output(bytes);
  if (file.kind == kError) streams_.write_error(bytes);
  if (file.kind == kFile) {
    disk_.change(node_of(file), appends ? kAppend : kWrite, start, bytes);
    mapped_.note_change(node_of(file), start, bytes.size());
  }
  if (!offset) file.position = start + bytes.size();
  return std::ssize(bytes);
}

long Descriptors::read_folder(int descriptor, std::span<char> room) {
  OpenFile& folder = (*this)[descriptor];
  if (folder.position == 0) {
    const std::string listing = disk_.list_folder(present_path(descriptor));
    folder.entries.resize(memory_, 0);
    folder.entries.write(memory_, 0, listing);
  }
  const std::string_view rest = folder.entries.bytes().substr(folder.position);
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
  if (file.kind == kNull && file.writes()) return 0;
  if (!file.writes() || file.kind != kFile || static_cast<off_t>(size) < 0) return -EINVAL;
  disk_.change(node_of(file), kResize, size);
  mapped_.note_change(node_of(file), size, gate::kImageEnd);
  return 0;
}

long Descriptors::sync(int descriptor) {
  const OpenFile& file = (*this)[descriptor];
  if (file.writes()) disk_.change(node_of(file), kSync, 0);
  return 0;
}

FileStatus Descriptors::status(int descriptor) {
  return disk_.status(node_of((*this)[descriptor]));
}

long Descriptors::rename(const std::string& from, const std::string& to) {
  const long result = disk_.await({kRename, from, 0, to});
  if (result == 0) folder_ = renamed(folder_, from, to);
  return result;
}

}  // namespace polder::image
