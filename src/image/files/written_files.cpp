#include "image/files/written_files.hpp"

#include <fcntl.h>
#include <fmt/core.h>

#include <filesystem>

#include "polder/error.hpp"

namespace polder::image {
namespace {

using enum Change::Kind;

constexpr std::uint64_t kMostCopiedBytes = std::uint64_t{64} << 20;

// A log that is opened for each line is small when it is first closed. A frame of results is not,
// and is seldom opened again.
constexpr std::uint64_t kMostBytesAtFirstClosing = std::uint64_t{1} << 20;
constexpr std::uint64_t kMostClosedBytes = std::uint64_t{16} << 20;

}  // namespace

std::string renamed(const std::string& path, const std::string& from, const std::string& to) {
  return path == from || path.starts_with(from + '/') ? to + path.substr(from.size()) : path;
}

void WrittenFiles::note(const Change& change, const Outcome& outcome) {
  if (outcome.result < 0 || change.kind == kCommand) return;
  last_ = outcome;
  folders_.insert(change.kind == kMakeFolder ? change.path : folder_of(change.path));
  if (change.is_of_content()) note_content(files_[change.path], change, outcome);
  if (change.kind == kRemove) forget(change.path);
  if (change.kind == kRename && change.path != change.text) rename(change.path, change.text);
}

void WrittenFiles::note_content(File& file, const Change& change, const Outcome& outcome) {
  file.last = outcome;
  file.is_open = true;
  if (outcome.after.size == 0 && !file.copy) file.copy.emplace();
  if (change.kind == kAppend) note_size(change.path, outcome.result);
  if (!file.copy || change.kind == kCreate || change.kind == kSync) return;
  const std::uint64_t offset = change.kind == kAppend ? outcome.result : change.number;
  if (offset + change.text.size() > kMostCopiedBytes) {
    drop_copy(file);
  } else if (change.kind == kResize) {
    file.copy->resize(memory_, offset);
  } else {
    file.copy->write(memory_, offset, change.text);
  }
  if (change.empties()) file.closings = 0;
}

void WrittenFiles::note_size(const std::string& path, std::uint64_t size) {
  const auto found = files_.find(path);
  if (found != files_.end() && found->second.copy && found->second.copy->bytes().size() != size)
    drop_copy(found->second);
}

void WrittenFiles::note_closed(const std::string& path) {
  const auto found = files_.find(path);
  if (found == files_.end()) return;
  File& file = found->second;
  file.is_open = false;
  if (!file.copy || file.closings++ > 0) return;
  closed_bytes_ -= std::exchange(file.counted_bytes, file.copy->bytes().size());
  closed_bytes_ += file.counted_bytes;
  if (file.counted_bytes > kMostBytesAtFirstClosing || closed_bytes_ > kMostClosedBytes)
    drop_copy(file);
}

void WrittenFiles::drop_copy(File& file) {
  closed_bytes_ -= std::exchange(file.counted_bytes, 0);
  if (file.copy) file.copy->resize(memory_, 0);
  file.copy.reset();
}

void WrittenFiles::forget(const std::string& path) {
  folders_.erase(path);
  if (auto entry = files_.extract(path)) drop_copy(entry.mapped());
}

void WrittenFiles::rename(const std::string& from, const std::string& to) {
  forget(to);
  std::map<std::string, File> moved;
  for (auto next = files_.lower_bound(from); next != files_.end() && next->first.starts_with(from);
       next = files_.erase(next)) {
    moved[renamed(next->first, from, to)] = next->second;
  }
  files_.merge(moved);
  for (const std::string& folder : std::exchange(folders_, {}))
    folders_.insert(renamed(folder, from, to));
}

// A change is synced before it has a receipt, so neither a power cut nor a dead host takes it away.
bool WrittenFiles::sees_disk_of(const std::string& path, const Outcome& outcome) const {
  return outcome.view == identity_of_view() ||
         (outcome.home && outcome.home == undo_.identity() && is_on_home_device(path));
}

void WrittenFiles::bring_folders() {
  std::error_code shows_at_the_next_write;
  for (const std::string& folder : folders_) {
    if (!sees_disk_of(folder, last_))
      std::filesystem::create_directories(folder, shows_at_the_next_write);
  }
}

bool WrittenFiles::bring(const std::string& path) {
  const auto found = files_.find(path);
  if (found == files_.end() || found->second.is_here) return true;
  File& file = found->second;
  // On the disk where it was written, whatever has become of it is the job's own doing.
  const bool is_same_disk =
      sees_disk_of(path, file.last) || file.last.folder == identity_of_folder(folder_of(path));
  if (!is_same_disk || file.is_open) {
    const FileStatus now = status_of(path);
    const FileStatus& then = file.last.after;
    // The user may have copied it here, with what was written after the save.
    const bool has_grown = !file.copy && now.changed_ns >= then.changed_ns && now.size > then.size;
    if (!has_grown && (!now.follows(then) || now.size < then.size)) {
      if (!file.copy) return false;
      undo_.note_before({kResize, path});
      const Descriptor out(
          ::open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, then.mode & ACCESSPERMS));
      if (!out || write_at(out, 0, file.copy->bytes()) < 0) checked(-1, "cannot write " + path);
    }
  }
  return file.is_here = true;
}

std::vector<std::string> WrittenFiles::grown() const {
  std::vector<std::string> paths;
  for (const auto& [path, file] : files_) {
    if (status_of(path).size > file.last.after.size) paths.push_back(path);
  }
  return paths;
}

void WrittenFiles::refuse_lost(const std::string& path) {
  throw UsageError(fmt::format(
      "the program goes on with {}, but this machine lacks what was written to it before, and the "
      "save holds no copy. Copy the file here with its time stamp (cp -p), and resume. Keep large "
      "files, and those that several ranks write, in a folder that all hosts share",
      path));
}

}  // namespace polder::image
