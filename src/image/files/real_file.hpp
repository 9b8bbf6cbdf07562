// The host's own access to files. It goes through the C library, where the agent's preloaded
// library checks inputs and notes results.
#pragma once

#include <sys/stat.h>

#include <span>
#include <string>

#include "model/ids.hpp"
#include "os/descriptor.hpp"

namespace polder::image {

struct FileStatus {
  int error = 0;
  mode_t mode = 0;
  std::uint64_t size = 0;
  std::uint64_t inode = 0;
  std::int64_t changed_ns = 0;
  POLDER_FIELDS(error, mode, size, inode, changed_ns)

  bool operator==(const FileStatus&) const = default;
  bool exists() const { return error == 0; }

  // Whether this is the file that `earlier` was, then or later, or a faithful copy of it. Both time
  // stamps are the file system's own, so no two hosts' clocks are compared.
  bool follows(const FileStatus& earlier) const;
};

FileStatus status_of(const std::string& path, bool follows_links = true);
std::string folder_of(const std::string& path);

// Equal only for one folder, on one host, between two of its boots.
std::uint64_t identity_of_folder(const std::string& folder);
// Equal only for processes to which every path means the same.
std::uint64_t identity_of_view();
// Whether the path, or what is left of its folders, is on the file system of the current folder.
bool is_on_home_device(std::string path);

// The result of a call of the C library, as Linux gives it: a failure is its error's negative.
inline long or_error(long result) { return result < 0 ? -errno : result; }

Descriptor open_to_read(const std::string& path);
// The same for the host's own ends, so that the file does not become an input of the job.
Descriptor open_unseen(const std::string& path);

// They stop short only at the file's end, or at an error.
long read_into(const Descriptor& file, std::uint64_t offset, std::span<char> room);
std::string read_at(const Descriptor& file, std::uint64_t offset, std::size_t size);
long write_at(const Descriptor& file, std::uint64_t offset, std::string_view bytes);

}  // namespace polder::image
