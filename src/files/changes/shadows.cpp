#include "files/changes/shadows.hpp"

#include <fcntl.h>

#include "files/changes/holders.hpp"
#include "os/files/entry_log.hpp"
#include "os/files/file_stamp.hpp"
#include "os/files/files.hpp"

namespace polder::changes {
namespace {

namespace fs = std::filesystem;

// A replay may copy one file in each superstep, so only the blocks that differ are written.
void bring_up_to_date(const Descriptor& copy, const std::string& file, std::uint64_t bytes,
                      const std::string& what) {
  const Descriptor source(checked(::open(file.c_str(), O_RDONLY | O_CLOEXEC), what));
  std::array<char, 1 << 16> wanted;
  std::array<char, 1 << 16> held;
  for (off_t at = 0;;) {
    const std::size_t most = std::min<std::uint64_t>(wanted.size(), bytes - at);
    const ssize_t size = checked(::pread(source.get(), wanted.data(), most, at), what);
    if (size == 0) return;
    const std::string_view block(wanted.data(), size);
    if (::pread(copy.get(), held.data(), size, at) != size ||
        block != std::string_view(held.data(), size))
      write_all_at(copy.get(), block, at, what);
    at += size;
  }
}

}  // namespace

Shadows::~Shadows() {
  std::error_code left;
  fs::remove_all(folder_, left);
  fs::remove_all(listings_, left);
  fs::remove(folder_.parent_path(), left);
}

const Shadow* Shadows::current(const std::string& name) const {
  const auto found = shadows_.find(name);
  return found != shadows_.end() && found->second.is_current ? &found->second : nullptr;
}

// A folder stays if it holds other shadows.
void Shadows::clear(const std::string& name) {
  const fs::path path = path_of(name);
  fs::create_directories(path.parent_path());
  std::error_code not_empty;
  fs::remove(path, not_empty);
}

// In place, since the worker may have it open.
bool Shadows::copy(const std::string& name, const std::string& file, bool needs_bytes,
                   std::uint64_t most_bytes) {
  const fs::path path = path_of(name);
  fs::create_directories(path.parent_path());
  if (fs::is_symlink(path)) fs::remove(path);
  const std::optional<FileStamp> stamp = stamp_of(file);
  if (stamp && stamp->is_folder()) {
    fs::create_directory(path);
    return false;
  }
  const std::string what = "cannot copy " + file + " to " + path.string();
  const mode_t mode = 0600 | (stamp ? stamp->mode & 0777 : 0);
  const Descriptor shadow(checked(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, mode), what));
  checked(
      ::ftruncate(shadow.get(), static_cast<off_t>(stamp ? std::min(stamp->size, most_bytes) : 0)),
      what);
  if (!stamp || !needs_bytes) return false;
  bring_up_to_date(shadow, file, most_bytes, what);
  return true;
}

bool Shadows::move(const std::string& from, const std::string& name) {
  clear(name);
  const Shadow* const source = current(from);
  if (source == nullptr || !stamp_of_link(path_of(from))) return copy(name, name, false);
  fs::remove_all(path_of(name));
  fs::rename(path_of(from), path_of(name));
  for (auto at = shadows_.lower_bound(from + '/');
       at != shadows_.end() && at->first.starts_with(from + '/'); ++at) {
    shadows_[name + at->first.substr(from.size())] = at->second;
  }
  return source->is_whole;
}

std::string Shadows::name_behind(const std::string& path) const {
  for (const std::string& root : {folder_.native(), listings_.native()}) {
    if (path.starts_with(root + '/')) return path.substr(root.size());
  }
  return path;
}

std::string Shadows::make_listing(const std::string& folder,
                                  const std::set<std::string>& differing) {
  const fs::path listing = listings_.string() + folder;
  fs::remove_all(listing);
  fs::create_directories(listing);
  const auto enter = [&](const fs::path& file) {
    const fs::path entry = listing / file.filename();
    const std::optional<FileStamp> stamp = stamp_of_link(file);
    if (!stamp) return;
    if (S_ISLNK(stamp->mode)) return fs::copy_symlink(file, entry);
    checked(stamp->is_folder() ? ::mkdir(entry.c_str(), 0700) : ::mknod(entry.c_str(), 0600, 0),
            "cannot write " + entry.string());
  };
  for (const fs::path& file : list_directory(folder)) {
    if (!differing.contains(file)) enter(file);
  }
  for (const std::string& name : differing) enter(path_of(name));
  return listing;
}

void Shadows::note(const std::string& name, Shadow shadow) {
  shadows_[name] = std::move(shadow);
  is_unused_ = false;
}

void Shadows::retire(const std::string& name) {
  if (shadows_.contains(name)) shadows_.at(name).is_current = false;
}

void Shadows::give_way_to(const std::string& name) {
  retire(name);
  for (fs::path folder = name; (folder = folder.parent_path()).has_relative_path();) {
    if (current(folder) == nullptr || !fs::is_directory(path_of(folder))) continue;
    fs::create_directories(folder);
    retire(folder);
  }
}

void Shadows::forget(const std::string& name) {
  std::error_code not_empty;
  fs::remove(path_of(name), not_empty);
  shadows_.erase(name);
}

}  // namespace polder::changes
