#include "image/files/file_system.hpp"

namespace polder::image {
namespace {

using enum Change::Kind;

constexpr auto kStatus = ObservedLog::Topic::kFileStatus;
constexpr std::size_t kMostHeldBytes = std::size_t{64} << 20;
constexpr std::size_t kMostChangesToSearch = 4096;

bool continues(const Change& last, const Change& next) {
  if (last.kind != next.kind || last.path != next.path) return false;
  return (next.kind == kWrite || next.kind == kAppend) &&
         next.number == last.number + last.text.size();
}

// Equal for all paths of one file, and seldom for others.
std::uint64_t key_of(const std::string& path, const FileStatus& status) {
  return status.exists() ? status.inode : short_digest(path.substr(path.rfind('/') + 1));
}

}  // namespace

// A file that another disk has is still there for a program that only wants to replace it.
FileStatus FileSystem::status(const std::string& path, bool follows_links) {
  if (const auto held = held_status_.find(path); held != held_status_.end()) return held->second;
  const FileStatus found = log_.get(kStatus, [&] {
    return written_.bring(path) ? status_of(path, follows_links) : written_.last_status(path);
  });
  // Changes that are held under another name of this file must reach the disk first.
  if (held_keys_.contains(key_of(path, found))) throw NeedsBoundary{};
  return found;
}

long FileSystem::access(const std::string& path, int mode) {
  if (held_status_.contains(path) && (mode & X_OK) == 0) return 0;
  if (holds_changes()) status(path);
  return log_.get(
      kStatus, [&] { return written_.bring(path) ? or_error(::access(path.c_str(), mode)) : 0; });
}

void FileSystem::require_none_held() const {
  if (holds_changes()) throw NeedsBoundary{};
}

long FileSystem::read(const std::string& path, std::uint64_t offset, std::span<char> room,
                      const std::function<long(std::span<char>)>& read_disk) {
  const auto status = held_status_.find(path);
  if (status == held_status_.end()) {
    if (holds_changes() && !apart_.contains(path)) this->status(path);
    apart_.insert(path);
    return read_disk(room);
  }
  if (held_.size() > kMostChangesToSearch) throw NeedsBoundary{};
  const auto room_from = [&](std::uint64_t place) {
    return room.subspan(std::clamp(place, offset, offset + room.size()) - offset);
  };
  const auto creates = [&](const Change& change) {
    return change.kind == kCreate && change.path == path;
  };
  room = room.first(room.size() - room_from(status->second.size).size());
  const long on_disk = std::ranges::any_of(held_, creates) ? 0 : read_disk(room);
  if (on_disk < 0) return on_disk;
  std::ranges::fill(room_from(offset + on_disk), 0);
  for (const Change& change : held_) {
    if (change.path != path) continue;
    const std::span<char> rest = room_from(change.number);
    const std::uint64_t skipped = std::max(offset, change.number) - change.number;
    if (change.kind == kResize) std::ranges::fill(rest, 0);
    if (skipped < change.text.size()) change.text.copy(rest.data(), rest.size(), skipped);
  }
  return std::ssize(room);
}

void FileSystem::hold(Change change) {
  if (held_bytes_ > kMostHeldBytes) throw NeedsBoundary{};
  // So every superstep with changes observes something, by which a replay knows that it is one.
  FileStatus file = status(change.path);
  if (!held_status_.contains(change.path)) {
    written_.note_size(change.path, file.size);
    held_keys_.insert(key_of(change.path, file));
    apart_.clear();
  }
  if (!file.exists()) file = {.mode = S_IFREG | S_IRUSR | S_IWUSR | S_IRGRP | S_IROTH};
  if (change.kind == kAppend) change.number = file.size;
  if (change.kind == kResize) file.size = change.number;
  if (!change.text.empty()) file.size = std::max(file.size, change.number + change.text.size());
  held_status_[change.path] = file;
  held_bytes_ += sizeof change + change.text.size();
  if (!held_.empty() && continues(held_.back(), change)) {
    held_.back().text += change.text;
  } else {
    held_.push_back(std::move(change));
  }
}

long FileSystem::await(const Change& change) {
  if (awaited_result_) return *std::exchange(awaited_result_, std::nullopt);
  require_none_held();
  const FileStatus before = status(change.path, false);
  const bool makes_name = change.kind == kCreateNew || change.kind == kMakeFolder ||
                          change.kind == kLink || change.kind == kSymlink;
  if (before.exists() == makes_name) return makes_name ? -EEXIST : -before.error;
  // What must fail needs no notes, for which there may be no room either.
  const bool changes_folder = change.kind != kCommand && change.kind != kSetMode;
  if (const long allowed = changes_folder ? access(folder_of(change.path), W_OK) : 0; allowed < 0)
    return allowed;
  if (const long allowed = change.kind == kRename ? access(folder_of(change.text), W_OK) : 0;
      allowed < 0)
    return allowed;
  held_.push_back(change);
  if (change.kind == kCommand) {
    held_.back().number = log_.get(ObservedLog::Topic::kHost, [&] {
      const std::shared_ptr<Notebook> home = books_.open_home();
      return home ? home->identity() : 0;
    });
  }
  throw NeedsBoundary{};
}

void FileSystem::note_closed(const std::string& path) {
  holds_changes() ? closed_.push_back(path) : written_.note_closed(path);
}

Receipt FileSystem::release(std::optional<Receipt> earlier, bool is_replaying) {
  const std::vector<Change> changes = std::exchange(held_, {});
  held_status_.clear();
  held_keys_.clear();
  held_bytes_ = 0;
  if (earlier) maker_.replay(changes, *earlier);
  Receipt receipt = earlier ? *earlier : maker_.make(changes, is_replaying);
  if (!changes.back().is_of_content()) awaited_result_ = receipt.back().result;
  for (const std::string& path : std::exchange(closed_, {})) written_.note_closed(path);
  return receipt;
}

}  // namespace polder::image
