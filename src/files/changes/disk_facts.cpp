#include "files/changes/disk_facts.hpp"

#include <filesystem>
#include <fstream>

#include "os/files/file_stamp.hpp"

namespace polder::changes {
namespace {

struct DiskFacts : FileFacts {
  std::optional<Found> at(const std::string& name) const override {
    const std::optional<FileStamp> stamp = stamp_of_link(name);
    if (!stamp) return std::nullopt;
    return Found{stamp->size, stamp->is_file(), stamp->is_folder()};
  }
  bool leads_anywhere(const std::string& name) const override { return stamp_of(name).has_value(); }
  bool is_database(const std::string& name) const override { return is_of_sqlite(name); }
};

// See zarr/progress.cpp.
bool is_zarr_array_of(std::uint64_t job, const std::filesystem::path& folder) {
  std::uint64_t count = 0;
  std::uint64_t writer = 0;
  return std::ifstream(folder / ".progress") >> count >> std::hex >> writer && writer == job;
}

}  // namespace

const FileFacts& facts_on_disks() {
  static const DiskFacts facts;
  return facts;
}

bool is_of_sqlite(std::string name) {
  for (const std::string_view end : {"-journal", "-wal", "-shm"}) {
    if (name.ends_with(end)) name.resize(name.size() - end.size());
  }
  const std::optional<FileStamp> stamp = stamp_of(name);
  std::string head(15, ' ');
  return stamp && stamp->is_file() && std::ifstream(name).read(head.data(), std::ssize(head)) &&
         head == "SQLite format 3";
}

// Its files are renamed drafts, of which there are no notes.
bool is_needed_by_zarr_array(std::uint64_t job, const std::string& name) {
  namespace fs = std::filesystem;
  const fs::path path = name;
  if (!stamp_of_link(name)) return false;
  if (is_zarr_array_of(job, path.parent_path())) return true;
  const fs::path root = path.filename() == ".zgroup" ? path.parent_path() : path;
  std::error_code no_folder;
  if (fs::is_symlink(root, no_folder)) return false;
  if (is_zarr_array_of(job, root)) return true;
  for (fs::recursive_directory_iterator at(root, no_folder), end; at != end;
       at.increment(no_folder)) {
    if (at->is_directory(no_folder) && is_zarr_array_of(job, *at)) return true;
  }
  return false;
}

}  // namespace polder::changes
