#include "image/files/file_system.hpp"

namespace polder::image {
namespace {

using enum Change::Kind;

constexpr std::size_t kMostHeldBytes = std::size_t{64} << 20;

bool continues(const Change& last, const Change& next) {
  if (last.kind != next.kind || last.path != next.path) return false;
  return (next.kind == kWrite || next.kind == kAppend) &&
         next.number == last.number + last.text.size();
}

}  // namespace

FileStatus FileSystem::status(const std::string& path, bool follows_links) {
  if (const auto held = held_status_.find(path); held != held_status_.end()) return held->second;
  return look_at(path, [&] { return status_of(path, follows_links); });
}

long FileSystem::access(const std::string& path, int mode) {
  if (held_status_.contains(path) && (mode & X_OK) == 0) return 0;
  return look_at(path, [&] { return or_error(::access(path.c_str(), mode)); });
}

void FileSystem::require_none_held() const {
  if (holds_changes()) throw NeedsBoundary{};
}

void FileSystem::hold(Change change) {
  if (held_bytes_ > kMostHeldBytes) throw NeedsBoundary{};
  // So every superstep with changes observes something, by which a replay knows that it is one.
  FileStatus file = status(change.path);
  if (!held_status_.contains(change.path)) written_.note_size(change.path, file.size);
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
  held_.push_back(change);
  throw NeedsBoundary{};
}

void FileSystem::note_closed(const std::string& path) {
  holds_changes() ? closed_.push_back(path) : written_.note_closed(path);
}

Receipt FileSystem::release(const std::optional<Receipt>& earlier, bool is_replaying) {
  const std::vector<Change> changes = std::exchange(held_, {});
  held_status_.clear();
  held_bytes_ = 0;
  if (earlier) maker_.replay(changes, *earlier);
  Receipt receipt = earlier ? *earlier : maker_.make(changes, is_replaying);
  if (!changes.back().is_of_content()) awaited_result_ = receipt.outcomes.back().result;
  for (const std::string& path : std::exchange(closed_, {})) written_.note_closed(path);
  return receipt;
}

}  // namespace polder::image
