// The host's own access to files. It goes through the C library, where the agent's preloaded
// library checks inputs and notes results.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <span>
#include <string>
#include <vector>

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
};

FileStatus status_of(const std::string& path, bool follows_links = true);
FileStatus fresh_status_of(const std::string& path);  // from the server, and not an NFS cache
std::string folder_of(const std::string& path);
bool is_within(const std::string& path, const std::string& folder);  // or is that folder

// From the root, and through no link. It need not exist.
std::string real_path(const std::string& path, bool follows_last_link = true);
// The folders of a real path, from its own up to the root of its mount.
std::vector<std::string> folders_on_mount(const std::string& path);

std::uint64_t short_digest(std::string_view bytes);

// The result of a call of the C library, as Linux gives it: a failure is its error's negative.
inline long or_error(long result) { return result < 0 ? -errno : result; }

Descriptor open_to_read(const std::string& path);
// The same for the host's own ends, so that the file does not become an input or a result.
Descriptor open_unseen(const std::string& path, int flags = O_RDONLY);
long link_unseen(const std::string& path, const std::string& link);
// These two throw std::system_error.
Descriptor create_unseen(const std::string& path, int flags = 0);  // unless it is there
void sync_path(const std::string& path);                           // if it is there

// They stop short only at the file's end, or at an error.
long read_into(const Descriptor& file, std::uint64_t offset, std::span<char> room);
std::string read_at(const Descriptor& file, std::uint64_t offset, std::size_t size);
long write_at(const Descriptor& file, std::uint64_t offset, std::string_view bytes);
long copy_range(const Descriptor& from, std::uint64_t start, const Descriptor& to,
                std::uint64_t offset, std::uint64_t size);

}  // namespace polder::image
