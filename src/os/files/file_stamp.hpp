// What shows that a file has changed, without reading it.
#pragma once

#include <sys/stat.h>

#include <optional>

#include "model/ids.hpp"
#include "os/descriptor.hpp"
#include "os/files/time_stamps.hpp"

namespace polder {

struct FileStamp {
  std::uint64_t inode = 0;
  std::uint64_t size = 0;
  FileTime born;  // zero if the file system does not say
  FileTime modified;
  FileTime changed;
  FileTime accessed;
  std::uint32_t mode = 0;
  std::uint32_t owner = 0;
  std::uint32_t group = 0;
  std::uint32_t links = 0;
  std::uint64_t device = 0;  // has another number on each host and after a boot, so is not stored

  bool is_file() const { return S_ISREG(mode); }
  bool is_folder() const { return S_ISDIR(mode); }
  bool is_same_file(const FileStamp& other) const {
    return inode == other.inode && born == other.born;
  }
  bool is_same_file_here(const FileStamp& other) const {
    return device == other.device && is_same_file(other);
  }
  bool may_have_same_bytes(const FileStamp& other) const {
    return is_same_file(other) && size == other.size && modified == other.modified;
  }
  bool is_untouched_since(const FileStamp& other) const {
    return may_have_same_bytes(other) && changed == other.changed;
  }
  POLDER_FIELDS(inode, size, born, modified, changed, accessed, mode, owner, group, links)
};

// Of whatever the path leads to. None, with errno set, if that fails.
std::optional<FileStamp> stamp_of(const std::filesystem::path& path);
std::optional<FileStamp> stamp_of(const Descriptor& file);
std::optional<FileStamp> stamp_of_link(
    const std::filesystem::path& path);  // or of what else is there
// NFS answers those from a cache, for up to a minute. These ask anew.
std::optional<FileStamp> fresh_stamp_of(const std::filesystem::path& path);
std::optional<FileStamp> fresh_stamp_of(const Descriptor& file);

}  // namespace polder
