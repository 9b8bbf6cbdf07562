#include "image/files/reading.hpp"

#include <dirent.h>
#include <fmt/core.h>

namespace polder::image {
namespace {

constexpr auto kContent = ObservedLog::Topic::kFileContent;

// Bytes that the job itself may soon overwrite are kept as observed values, and of the others only
// a digest.
constexpr std::uint64_t kMostBytesOfSmallFile = std::uint64_t{64} << 10;
constexpr std::uint64_t kMostKeptBytesInSuperstep = std::uint64_t{64} << 20;

constexpr std::uint64_t kMostBytesOfBeginning = std::uint64_t{64} << 20;

[[noreturn]] void refuse_changed(const std::string& path) {
  throw UsageError(fmt::format(
      "{} has changed since the program read it, or is not on this machine, and a worker that "
      "starts again needs the same bytes. Put the file back, and resume",
      path));
}

Digest digest_of_beginning(const Descriptor& file, std::uint64_t size) {
  return digest_of(bytes_in(read_at(file, 0, std::min(size, kMostBytesOfBeginning))));
}

const Descriptor& real(OpenFile& file) {
  if (file.real) return file.real;
  file.real = open_to_read(file.path);
  if (!file.real) refuse_changed(file.path);
  if (const auto& saved = file.beginning;
      saved && (status_of(file.path).size < saved->file_size ||
                digest_of_beginning(file.real, saved->file_size) != saved->digest)) {
    refuse_changed(file.path);
  }
  return file.real;
}

struct Reading {
  std::int64_t size = 0;
  std::string bytes;
  std::optional<std::uint64_t> digest;  // in place of those
  POLDER_FIELDS(size, bytes, digest)

  bool operator==(const Reading&) const = default;
};

long read_disk(FileSystem& disk, ObservedLog& log, OpenFile& file, std::uint64_t offset,
               std::span<char> room) {
  const auto read = [&](bool keeps_bytes) {
    const long size = read_into(real(file), offset, room);
    const std::string_view bytes(room.data(), std::max(size, 0L));
    return keeps_bytes ? Reading{size, std::string(bytes)} : Reading{size, {}, short_digest(bytes)};
  };
  const auto read_first = [&] {
    if (!file.is_of_job) file.is_of_job = disk.may_have_written(file.path);
    const bool may_change = file.size_at_opening <= kMostBytesOfSmallFile || file.writes() ||
                            *file.is_of_job || disk.has_written(file.path);
    return read(may_change && log.spend(room.size(), kMostKeptBytesInSuperstep));
  };
  const Reading first = disk.look_at_disk(file.path, read_first, kContent);
  first.bytes.copy(room.data(), room.size());
  if (first.digest && log.is_replaying() && read(false) != first) refuse_changed(file.path);
  return first.size;
}

}  // namespace

long read_named(FileSystem& disk, ObservedLog& log, OpenFile& file, std::uint64_t offset,
                std::span<char> room) {
  return disk.read(file.path, offset, room,
                   [&](std::span<char> part) { return read_disk(disk, log, file, offset, part); });
}

std::string list_folder(FileSystem& disk, const std::string& path) {
  disk.require_none_held();
  return disk.look_at(path, [&] {
    std::string listing;
    dirent** entries = nullptr;
    const int count = ::scandir(path.c_str(), &entries, nullptr, ::alphasort);
    for (dirent* const found : std::span(entries, std::max(count, 0))) {
      const std::string name = found->d_name;
      const unsigned char type = found->d_type;
      std::free(found);
      if (name.starts_with(kUndoPrefix)) continue;
      dirent entry{.d_ino = number_of_path(fmt::format("{}/{}", path, name)), .d_type = type};
      name.copy(entry.d_name, name.size());
      entry.d_reclen = round_up(offsetof(dirent, d_name) + name.size() + 1, alignof(dirent));
      entry.d_off = listing.size() + entry.d_reclen;
      listing += chars_in(core::bytes_of(entry).first(entry.d_reclen));
    }
    std::free(entries);
    return listing;
  });
}

void note_beginning(OpenFile& file) {
  if (file.beginning) return;
  if (!file.real) file.real = open_to_read(file.path);
  if (file.real)
    file.beginning = {file.size_at_opening, digest_of_beginning(file.real, file.size_at_opening)};
}

std::uint64_t number_of_path(const std::string& path) { return short_digest(path) >> 1; }

}  // namespace polder::image
