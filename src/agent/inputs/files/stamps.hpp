// The stamp and the digest of a file as it is now. All calls block.
#pragma once

#include <functional>
#include <optional>
#include <string_view>

#include "os/descriptor.hpp"
#include "os/files/time_stamps.hpp"

namespace polder::inputs {

// What shows that a file has changed, without reading it.
struct Stamp {
  std::uint64_t device = 0;
  std::uint64_t inode = 0;
  std::uint64_t size = 0;
  std::int64_t modified_ns = 0;
  std::int64_t changed_ns = 0;  // which no program can set back
  std::int64_t born_ns = 0;     // a new file may get the inode of a deleted one
  bool is_file = false;
  bool is_folder = false;

  bool is_same_file(const Stamp& other) const {
    return device == other.device && inode == other.inode && born_ns == other.born_ns;
  }
  bool is_at_rest() const { return polder::is_at_rest(FileTime(FileTime::duration(changed_ns))); }
  bool operator==(const Stamp&) const = default;
};

std::optional<Stamp> stamp_of(const std::filesystem::path& path);
std::optional<Stamp> stamp_of(const Descriptor& file);
// NFS answers those from a cache, for up to a minute. This one opens a file, which asks anew.
std::optional<Stamp> fresh_stamp_of(const std::filesystem::path& path);
std::int64_t now_ns();

std::uint64_t digest_of_text(std::string_view text);

// Of that many bytes from that offset, or as many as there are. None if they cannot be read.
std::optional<std::uint64_t> read_digest(const std::filesystem::path& path, std::uint64_t offset,
                                         std::uint64_t bytes);

// Calls `digest` again if the stamp changes meanwhile. None if it is no file.
std::optional<std::uint64_t> digest_of_one_version(
    const std::filesystem::path& path,
    const std::function<std::optional<std::uint64_t>(const Stamp&)>& digest);

}  // namespace polder::inputs
