#include "agent/inputs/open_files.hpp"

#include <fmt/core.h>

#include <fstream>
#include <limits>

namespace polder::inputs {
namespace {

namespace fs = std::filesystem;

// Of all that the process has open or mapped.
std::set<std::uint64_t> inodes_of(pid_t process) {
  std::set<std::uint64_t> inodes;
  std::error_code gone;
  for (fs::directory_iterator at(fmt::format("/proc/{}/fd", process), gone), end; at != end;
       at.increment(gone)) {
    if (const std::optional<Stamp> stamp = stamp_of(at->path())) inodes.insert(stamp->inode);
  }
  std::ifstream maps(fmt::format("/proc/{}/maps", process));
  std::string field;
  for (std::uint64_t inode = 0; maps >> field >> field >> field >> field >> inode;
       maps.ignore(std::numeric_limits<int>::max(), '\n')) {
    inodes.insert(inode);
  }
  return inodes;
}

}  // namespace

void OpenFiles::add(pid_t process, const std::string& path, std::uint64_t digest) {
  if (const std::optional<Stamp> stamp = stamp_of(path))
    files_[process][path] = {*stamp, digest,
                             process != kForGood && StoreWatch::is_needed_for(path)};
}

void OpenFiles::forget(const std::string& path) {
  for (auto& [process, files] : files_) {
    if (process != kForGood) files.erase(path);
  }
}

std::optional<std::string> OpenFiles::find_overwritten(Contents& contents) {
  // First, or a file could change and be closed after its last check.
  std::map<pid_t, std::set<std::uint64_t>> open;
  std::set<std::string> watched;
  for (const auto& [process, files] : files_) {
    if (process != kForGood) open[process] = inodes_of(process);
    for (const auto& [path, version] : files) {
      if (version.needs_watch) watched.insert(path);
    }
  }
  std::set<std::string> suspects = watch_.suspects_among(watched);
  for (auto& [process, files] : files_) {
    const auto inodes = open.find(process);
    for (const auto& [path, version] : files) {
      const std::optional<Stamp> now = stamp_of(path);
      if (now && now->is_same_file(version.stamp) &&
          (suspects.erase(path) > 0 || now != version.stamp) &&
          contents.digest_of(path) != version.digest) {
        return path;
      }
    }
    std::erase_if(files, [&](const auto& file) {
      return inodes != open.end() && !inodes->second.contains(file.second.stamp.inode);
    });
  }
  std::erase_if(files_, [](const auto& entry) { return entry.second.empty(); });
  return std::nullopt;
}

}  // namespace polder::inputs
