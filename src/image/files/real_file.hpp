// The host's own access to files. It goes through the C library, where the agent's preloaded
// library checks inputs and notes results.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "model/bytes.hpp"
#include "model/ids.hpp"
#include "os/descriptor.hpp"
#include "os/ipc/input_socket.hpp"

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
FileStatus status_of(const Descriptor& file);
FileStatus status_unseen(const std::string& path);  // and never of the agent's copy
std::optional<struct stat> stat_unseen(const std::string& path, bool follows_links = true);
FileStatus fresh_status_of(const std::string& path);  // from the server, and not an NFS cache
std::int64_t time_of_day_ns();
std::string folder_of(const std::string& path);
bool is_within(const std::string& path, const std::string& folder);  // or is that folder

// From the root, and through no link. It need not exist.
std::string real_path(const std::string& path, bool follows_last_link = true);
// The folders of a real path, from its own up to the root of its mount.
std::vector<std::string> folders_on_mount(const std::string& path);

// Relative to the worker's starting folder, if it lies in that.
std::string from_start(const std::string& real_path);

std::uint64_t short_digest(std::string_view bytes);
Digest digest_of_beginning(const Descriptor& file, std::uint64_t size);
std::uint64_t number_of_path(const std::string& path);  // which can stand for an inode

// Tells a file from the others of its file system, under any name and on any host. 0 if it is
// absent.
std::uint64_t identity_of(const std::string& path, bool follows_links = true);
// False if the file system gives only inode numbers, which pass on to other files.
inline bool is_lasting(std::uint64_t identity) { return identity % 2 == 1; }

std::string path_of(const Descriptor& file);       // which leads to it, whatever its names
std::string last_name_of(const Descriptor& file);  // through renamings. It may be another's by now
std::uint64_t links_of(const Descriptor& file);
bool can_lease(const Descriptor& file, int kind);  // F_RDLCK only if nobody has it open to write
// By any process of this host. False if the file system does not tell.
bool is_open_elsewhere(const Descriptor& file);

// The result of a call of the C library, as Linux gives it: a failure is its error's negative.
inline long or_error(long result) { return result < 0 ? -errno : result; }

bool are_results_collected();
bool is_collected(const std::string& path);  // a real one

Descriptor open_to_read(const std::string& path);
void tell_of_reading(const std::string& path);  // the agent
void tell_of_standard_input(std::uint64_t digest);
Descriptor open_to_write(const std::string& path);  // whatever its mode
// The same for the host's own ends, so that the file does not become an input or a result.
Descriptor open_unseen(const std::string& path, int flags = O_RDONLY);
// A mode binds only whoever opens the file later, and not the program that has it open.
Descriptor open_despite_mode(const std::string& path, int flags);
long link_unseen(const std::string& path, const std::string& link);
// A folder, and no link to one, that this user has made. Others may guess its name, and be first.
bool is_own_folder(const std::string& path);
// These three throw std::system_error.
void create_private_folder(const std::string& path);               // unless it is there
Descriptor create_unseen(const std::string& path, int flags = 0);  // unless it is there
void sync_path(const std::string& path);                           // if it is there

// They stop short only at the file's end, or at an error.
long read_into(const Descriptor& file, std::uint64_t offset, std::span<char> room);
std::string read_at(const Descriptor& file, std::uint64_t offset, std::size_t size);
long write_at(const Descriptor& file, std::uint64_t offset, std::string_view bytes);
long copy_range(const Descriptor& from, std::uint64_t start, const Descriptor& to,
                std::uint64_t offset, std::uint64_t size);

}  // namespace polder::image
