#include "agent/inputs/open_files.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <fstream>

#include "os/process/process.hpp"

namespace polder::inputs {
namespace {

namespace fs = std::filesystem;

using PathsByInode = std::map<std::uint64_t, fs::path>;

// A path to all that the process has open or mapped. A descriptor's outlasts the file's name.
PathsByInode files_of(pid_t process) {
  PathsByInode files;
  std::error_code gone;
  for (fs::directory_iterator at(fmt::format("/proc/{}/fd", process), gone), end; at != end;
       at.increment(gone)) {
    if (const std::optional<Stamp> stamp = stamp_of(at->path()))
      files.emplace(stamp->inode, at->path());
  }
  std::ifstream maps(fmt::format("/proc/{}/maps", process));
  std::string field;
  for (std::uint64_t inode = 0;
       maps >> field >> field >> field >> field >> inode && std::getline(maps, field);) {
    files.emplace(inode, field.erase(0, field.find('/')));
  }
  return files;
}

// With those of its descendants, until these are all found. The children come last, or a file could
// be handed to a new one in between.
void add_files_of(pid_t process, const std::set<std::uint64_t>& sought, PathsByInode& files) {
  const auto is_found = [&](std::uint64_t inode) { return files.contains(inode); };
  files.merge(files_of(process));
  for (const pid_t child : children_of(process)) {
    if (!std::ranges::all_of(sought, is_found)) add_files_of(child, sought, files);
  }
}

std::optional<Stamp> stamp_if_same_file(const fs::path& path, const Stamp& known) {
  const std::optional<Stamp> now = stamp_of(path);
  return now && now->is_same_file(known) ? now : std::nullopt;
}

}  // namespace

void OpenFiles::add(pid_t process, const std::string& path, std::uint64_t digest,
                    std::optional<input_socket::Address> line) {
  const std::optional<Stamp> stamp = stamp_of(path);
  if (!stamp) return;
  Version& version = files_[process][path];
  version = {*stamp, digest, process != kForGood && StoreWatch::is_needed_for(path),
             std::move(version.lines)};
  if (line) version.lines.push_back(*line);
}

void OpenFiles::forget(const std::string& path) {
  for (auto& [process, files] : files_) {
    if (process != kForGood) files.erase(path);
  }
}

std::optional<std::string> OpenFiles::find_overwritten(Contents& contents) {
  // First, or a file could change and be closed after its last check.
  std::map<pid_t, PathsByInode> open;
  PathsByInode places;
  std::set<std::string> watched;
  for (auto& [process, files] : files_) {
    std::set<std::uint64_t> sought;
    for (auto& [path, version] : files) {
      sought.insert(version.stamp.inode);
      std::erase_if(version.lines, [](const auto& line) { return !line.is_in_use(); });
      if (version.needs_watch) watched.insert(path);
    }
    // After the lines, or a file could be opened in between.
    if (process != kForGood) {
      PathsByInode& its = open[process];
      add_files_of(process, sought, its);
      places.insert(its.begin(), its.end());
    }
  }
  std::set<std::string> suspects = watch_.suspects_among(watched);
  for (auto& [process, files] : files_) {
    const auto inodes = open.find(process);
    for (const auto& [path, version] : files) {
      fs::path place = path;
      std::optional<Stamp> now = stamp_if_same_file(place, version.stamp);
      if (!now && inodes != open.end() && inodes->second.contains(version.stamp.inode)) {
        place = places.at(version.stamp.inode);
        now = stamp_if_same_file(place, version.stamp);
      }
      if (now && (suspects.erase(path) > 0 || now != version.stamp) &&
          contents.digest_of(place) != version.digest && stamp_if_same_file(place, version.stamp)) {
        return path;
      }
    }
    std::erase_if(files, [&](const auto& file) {
      return inodes != open.end() && file.second.lines.empty() &&
             !inodes->second.contains(file.second.stamp.inode);
    });
  }
  std::erase_if(files_, [](const auto& entry) { return entry.second.empty(); });
  return std::nullopt;
}

}  // namespace polder::inputs
