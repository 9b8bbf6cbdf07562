#include "image/files/file_system.hpp"

#include <dirent.h>
#include <fmt/core.h>
#include <sys/syscall.h>

#include <ranges>

#include "image/files/command.hpp"

namespace polder::image {
namespace {

using enum Change::Kind;

constexpr auto kStatus = ObservedLog::Topic::kFileStatus;
constexpr auto kFacts = ObservedLog::Topic::kFileFacts;
enum class Fact : std::uint8_t { kType, kIdentity, kName, kIsAlone, kTime };

constexpr std::size_t kMostHeldBytes = std::size_t{64} << 20;
constexpr std::size_t kMostChangesToSearch = 4096;
// A larger file that is removed while it is open stays on its disk.
constexpr std::size_t kMostBytesToTakeIn = std::size_t{16} << 20;

void add_or_join(std::vector<Change>& changes, Change next) {
  Change* const last = changes.empty() ? nullptr : &changes.back();
  if (last != nullptr && last->kind == next.kind && last->file == next.file &&
      (next.kind == kWrite || next.kind == kAppend) &&
      next.number == last->number + last->text.size()) {
    last->text += next.text;
  } else {
    changes.push_back(std::move(next));
  }
}

mode_t file_mask() {
  const mode_t mask = ::umask(S_IRWXG | S_IRWXO);
  ::umask(mask);
  return mask;
}

}  // namespace

// A file that another disk has is still there for a program that only wants to replace it.
FileStatus FileSystem::status(const std::string& path, bool follows_links) {
  if (const auto file = held_files_.find(path);
      file != held_files_.end() && (follows_links || !S_ISLNK(type_of_entry(path)))) {
    return status(*file->second);
  }
  FileStatus found = log_.get({kStatus, path, follows_links}, [&] {
    if (log_.has_started()) nodes_.bring_all();
    FileStatus now = written_.bring(path, follows_links) ? status_of(path, follows_links)
                                                         : written_.last_status(path);
    now.inode = nodes_.number_at(path, follows_links);
    const auto open = nodes_.all().find(now.inode);
    if (log_.has_started() && open != nodes_.all().end() && is_replaced(open->second)) {
      nodes_.disown_stand_in(open->second);
      now.inode = nodes_.number_at(path, follows_links);
    }
    return now;
  });
  if (!log_.has_started()) {
    const FileNode* const open = nodes_.named(path);
    found.inode = open != nullptr ? open->number : nodes_.unused_number(number_of_path(path));
  }
  // Changes that are held under another name of this file must reach the disk first.
  if (held_numbers_.contains(found.inode)) throw NeedsBoundary{};
  if (found.error == ENOENT && held_files_.contains(folder_of(path))) found.error = ENOTDIR;
  return found;
}

mode_t FileSystem::type_of_entry(const std::string& path, bool follows_links) {
  const mode_t mode = log_.get({kFacts, Fact::kType, path, follows_links},
                               [&] { return status_of(path, follows_links).mode; });
  return mode == 0 && held_files_.contains(path) ? S_IFREG : mode & S_IFMT;
}

long FileSystem::access(const std::string& path, int mode) {
  if (const auto file = held_files_.find(path); file != held_files_.end()) {
    const mode_t of_owner = mode * S_IXUSR;
    if ((file->second->held->mode & of_owner) != of_owner) throw NeedsBoundary{};
    return 0;
  }
  // With threads, a replay may hold changes by now although the first execution did not.
  if ((holds_changes() || log_.has_threads()) && status(path).error == ENOTDIR) return -ENOTDIR;
  return log_.get({kStatus, path, mode}, [&] {
    return written_.bring(path) ? or_error(::access(path.c_str(), mode)) : 0;
  });
}

long FileSystem::may_create(const std::string& path) {
  const std::string target = log_.get({kFacts, Fact::kName, path}, [&] {
    return S_ISLNK(status_of(path, false).mode) ? real_path(path) : "";
  });
  return access(folder_of(target.empty() ? path : target), W_OK);
}

void FileSystem::require_none_held() const {
  if (holds_changes()) throw NeedsBoundary{};
}

std::string FileSystem::list_folder(const std::string& path) {
  require_none_held();
  return look_at(path, SYS_getdents64, [&] {
    std::map<std::string, unsigned char> types;
    for (const std::string& name : written_.away_from(path)) types[name] = DT_REG;
    dirent** entries = nullptr;
    const int count = ::scandir(path.c_str(), &entries, nullptr, nullptr);
    for (dirent* const found : std::span(entries, std::max(count, 0))) {
      types[found->d_name] = found->d_type;
      std::free(found);
    }
    std::string listing;
    for (const auto& [name, type] : types) {
      if (name.starts_with(kUndoPrefix)) continue;
      dirent entry{.d_ino = nodes_.number_at(fmt::format("{}/{}", path, name), false),
                   .d_type = type};
      name.copy(entry.d_name, name.size());
      entry.d_reclen = round_up(offsetof(dirent, d_name) + name.size() + 1, alignof(dirent));
      entry.d_off = listing.size() + entry.d_reclen;
      listing += chars_in(core::bytes_of(entry).first(entry.d_reclen));
    }
    std::free(entries);
    return listing;
  });
}

FileNode& FileSystem::open(const std::string& path, const FileStatus& status, bool reads,
                           bool writes) {
  const Author& author = books_.author();
  std::uint64_t number = status.inode;
  if (!status.exists())
    number =
        number_of_path(fmt::format("{} {} {}", number, author.now().of_job, author.now().of_pod));
  // A file that has left the disk may have passed on its inode.
  const auto known = nodes_.all().find(number);
  if (known != nodes_.all().end() && (known->second.is_in_image || !status.exists()))
    number = nodes_.unused_number(number);
  if (FileNode* const former = nodes_.named(path); former != nullptr && former->number != number)
    follow(*former);
  FileNode& file = nodes_.use(number, path);
  if (file.openings == 0) {  // a mapping has all that it has read
    file.beginning.reset();
    file.replayed.clear();
  }
  const bool needs_more = (reads && !file.is_read) || (writes && !file.is_written);
  file.is_read |= reads;
  file.is_written |= writes;
  file.is_due |= !status.exists();
  file.size_at_opening = S_ISREG(status.mode) ? status.size : 0;
  if (file.users == 1 && !file.held) file.seen = author.now();
  if (file.is_due) return file;
  if (file.real && needs_more) nodes_.attach(file, path_of(file.real));
  const auto [identity, run] = log_.get({kFacts, Fact::kIdentity, number}, [&] {
    nodes_.bring(file);
    return std::pair(file.identity, file.run);
  });
  if (!file.real && file.users == 1) {
    file.identity = identity;
    file.run = run;
    nodes_.attach_if_at(file, path);
  }
  return file;
}

FileStatus FileSystem::status(FileNode& file) {
  const auto look = [&] {
    return nodes_.bring(file) ? reader_.status(file, has_changed(file))
                              : written_.last_status(file.path);
  };
  FileStatus found = file.is_in_image ? FileStatus{0, file.mode, file.content.bytes().size()}
                     : file.held      ? *file.held
                                      : log_.get({kStatus, file.number}, look);
  found.inode = file.number;
  return found;
}

bool FileSystem::follow(FileNode& file) {
  if (file.is_in_image || file.held) return !file.is_in_image;
  const auto [has_none, path] = log_.get({kFacts, Fact::kName, file.number}, [&] {
    if (!nodes_.bring(file)) {
      if (file.has_lost_name || !file.name_at_save.empty()) written_.refuse_lost(file.last_name());
      nodes_.require_not_gone(file);
    }
    if (!file.real || is_at(file, file.path)) return std::pair(false, std::string());
    const std::string name = nodes_.present_name(file);
    return std::pair(name.empty(), file.path.starts_with('/') ? name : from_start(name));
  });
  if ((has_none || !path.empty()) && !file.has_lost_name) written_.forget(file.path);
  if (!path.empty()) file.path = path;
  file.has_lost_name = has_none;
  file.name_at_save.clear();
  file.seen = books_.author().now();
  return !has_none;
}

void FileSystem::require_quick_reads(const FileNode& file) const {
  if (file.held && held_.size() > kMostChangesToSearch) throw NeedsBoundary{};
}

// Lays the held changes over what the disk has.
long FileSystem::read(FileNode& file, std::uint64_t offset, std::span<char> room) {
  if (file.is_in_image) {
    const std::string_view content = file.content.bytes();
    return content.copy(room.data(), room.size(), std::min(offset, content.size()));
  }
  if (!file.held) return reader_.read(file, has_changed(file), offset, room);
  const auto room_from = [&](std::uint64_t place) {
    return room.subspan(std::clamp(place, offset, offset + room.size()) - offset);
  };
  const auto creates = [&](const Change& change) {
    return change.kind == kCreate && change.file == &file;
  };
  room = room.first(room.size() - room_from(file.held->size).size());
  const long on_disk =
      std::ranges::any_of(held_, creates) ? 0 : reader_.read(file, true, offset, room);
  if (on_disk < 0) return on_disk;
  std::ranges::fill(room_from(offset + on_disk), 0);
  for (const Change& change : held_) {
    if (change.file != &file) continue;
    const std::span<char> rest = room_from(change.number);
    const std::uint64_t skipped = std::max(offset, change.number) - change.number;
    if (change.kind == kResize) std::ranges::fill(rest, 0);
    if (skipped < change.text.size()) change.text.copy(rest.data(), rest.size(), skipped);
  }
  return std::ssize(room);
}

void FileSystem::copy_into_image(FileNode& file, const FileStatus& status) {
  std::string content(file.is_read ? status.size : 0, '\0');
  if (!content.empty()) read(file, 0, content);
  file.content.resize(memory_, status.size);
  file.content.write(memory_, 0, content);
  file.mode = status.mode;
}

// False if the file has no name left for the notes. From then on it lives in the image.
bool FileSystem::begin_holding(FileNode& file) {
  if (!file.is_due && !follow(file)) {
    if (!file.is_in_image) copy_into_image(file, status(file));
    file.is_in_image = true;
    return false;
  }
  if (held_files_.contains(file.path)) throw NeedsBoundary{};
  // So every superstep with changes observes something, by which a replay knows that it is one.
  FileStatus now = file.is_due ? status(file.path) : status(file);
  written_.note_size(file.path, now.size);
  now.changed_ns = log_.get({kFacts, Fact::kTime}, time_of_day_ns);
  held_numbers_.insert(now.inode);
  held_files_[file.path] = &file;
  file.held = now;
  return true;
}

void FileSystem::change(FileNode& file, Change::Kind kind, std::uint64_t number,
                        std::string_view text) {
  if (held_bytes_ > kMostHeldBytes && !file.is_in_image) throw NeedsBoundary{};
  if (!file.held && !begin_holding(file)) {
    if (kind == kResize) file.content.resize(memory_, number);
    if (!text.empty()) file.content.write(memory_, number, text);
    return;
  }
  const mode_t mask = kind == kCreate ? file_mask() : 0;
  FileStatus& after = *file.held;
  if (std::exchange(after.error, 0) != 0) after.mode = S_IFREG | (number & ALLPERMS & ~mask);
  if (kind == kAppend) number = after.size;
  if (kind == kResize) after.size = number;
  if (!text.empty()) after.size = std::max(after.size, number + text.size());
  held_bytes_ += sizeof(Change) + text.size();
  add_or_join(held_, {kind, file.path, number, std::string(text), &file, mask});
}

long FileSystem::set_mode(FileNode& file, mode_t mode) {
  if (awaited_result_ || follow(file)) return await({kSetMode, file.path, mode});
  begin_holding(file);
  file.mode = (file.mode & S_IFMT) | (mode & ALLPERMS);
  return 0;
}

// A scratch file lives on in the image, where it needs no notes and follows the rank to any host.
void FileSystem::prepare_loss_of_name(const std::string& path, const std::string& successor) {
  FileNode* const file = nodes_.named(path);
  if (file == nullptr || file->is_leaving || path == successor) return;
  const FileStatus now = status(*file);
  const bool stays = log_.get({kFacts, Fact::kIsAlone, file->number}, [&] {
    if (!file->real) return false;
    if (!is_at(*file, path, false) || is_at(*file, successor, false)) return true;
    file->sources.of_replay = {};
    return links_of(file->real) > 1 || now.size > kMostBytesToTakeIn ||
           is_open_elsewhere(file->real);
  });
  if (stays || !S_ISREG(now.mode)) return;
  copy_into_image(*file, now);
  file->is_leaving = true;
}

// No later process could find these.
void FileSystem::take_in_nameless() {
  const auto look = [&] {
    std::map<std::uint64_t, std::pair<mode_t, std::string>> found;
    for (const auto& [number, file] : nodes_.all()) {
      if (!file.real || file.is_in_image || file.held || links_of(file.real) > 0) continue;
      const FileStatus now = status_of(file.real);
      if (S_ISREG(now.mode) && now.size <= kMostBytesToTakeIn && !is_open_elsewhere(file.real))
        found[number] = {now.mode,
                         read_at(open_despite_mode(path_of(file.real), O_RDONLY), 0, now.size)};
    }
    return found;
  };
  for (const auto& [number, remains] : log_.get(ObservedLog::Topic::kRemains, look)) {
    if (!nodes_.all().contains(number)) continue;  // another thread has closed it sooner
    FileNode& file = nodes_.all().at(number);
    if (!std::exchange(file.has_lost_name, true)) written_.forget(file.path);
    file.mode = remains.first;
    file.content.write(memory_, 0, remains.second);
    file.is_in_image = true;
    file.real = {};
    file.sources = {};
  }
}

void FileSystem::adopt_made_names(const std::string& subject, Absence absence) {
  const std::set<std::string> names = std::exchange(made_names_, {});
  if (!books_.are_kept()) return;
  const auto look = [&] {
    if (!names.empty()) books_.open_home();
    return find_at(names, absence, books_);
  };
  for (const Finding& finding : log_.get({ObservedLog::Topic::kFindings, subject}, look))
    written_.adopt(finding);
}

void FileSystem::adopt_folder(const std::string& path) {
  if (!S_ISDIR(type_of_entry(path))) return;
  if (!written_.has_folder(path)) made_names_ = {real_path(path)};
  adopt_made_names(path);
}

void FileSystem::look_after_command() {
  take_in_nameless();
  for (const std::string& path :
       log_.get(ObservedLog::Topic::kVanished, [&] { return written_.find_vanished(); })) {
    written_.forget(path);
    made_names_.insert(real_path(path, false));
  }
  adopt_made_names();
}

bool FileSystem::is_replaced(FileNode& file) {
  return file.is_read && nodes_.has_stand_in(file) && !reader_.is_as_read(file, has_changed(file));
}

// What must fail needs no notes, for which there may be no room either.
long FileSystem::foresee_failure(const Change& change) {
  if (change.kind == kLink) {
    if (const int error = status(change.text, change.number != 0).error) return -error;
  }
  const FileStatus before = status(change.path, false);
  const bool makes_name = change.kind == kCreateNew || change.kind == kMakeFolder ||
                          change.kind == kLink || change.kind == kSymlink;
  if (makes_name && before.exists()) return -EEXIST;
  if (change.kind == kRename && before.error == ENOENT) {
    // Linux looks for both folders first.
    for (const std::string& path : {change.path, change.text}) {
      const FileStatus folder = status(folder_of(path));
      if (!S_ISDIR(folder.mode)) return folder.exists() ? -ENOTDIR : -folder.error;
    }
  }
  if (!before.exists() && (!makes_name || before.error != ENOENT)) return -before.error;
  const bool changes_folder = change.kind != kCommand && change.kind != kSetMode;
  if (const long allowed = changes_folder ? access(folder_of(change.path), W_OK) : 0; allowed < 0)
    return allowed;
  if (change.kind != kRename) return 0;
  if (S_ISREG(type_of_entry(folder_of(change.text), true))) return -ENOTDIR;
  return access(folder_of(change.text), W_OK);
}

long FileSystem::await(const Change& change) {
  if (awaited_result_) {
    // A save of release 0.4.0 may have come between the renaming and this.
    if (change.kind == kRename && *awaited_result_ >= 0)
      nodes_.note_renaming(change.path, change.text);
    if (change.kind == kLink || change.kind == kSymlink) adopt_made_names();
    if (change.kind == kMakeFolder) adopt_folder(change.path);
    return *std::exchange(awaited_result_, std::nullopt);
  }
  require_none_held();
  if (change.kind == kRemove) prepare_loss_of_name(change.path, "");
  if (change.kind == kRename) prepare_loss_of_name(change.text, change.path);
  if (const long failure = foresee_failure(change); failure < 0) {
    nodes_.note_staying();
    if (change.kind == kMakeFolder) adopt_folder(change.path);
    if (change.kind == kRemove && failure == -ENOENT) {
      if (!written_.has_removed(change.path)) made_names_ = {real_path(change.path, false)};
      adopt_made_names(change.path, Absence::kCounts);
    }
    return failure;
  }
  held_.push_back(change);
  if (change.kind == kCommand) {
    held_.back().number = log_.get(ObservedLog::Topic::kHost, [&] {
      const std::shared_ptr<Notebook> home = books_.open_home();
      return home ? home->identity() : 0;
    });
  }
  throw NeedsBoundary{};
}

void FileSystem::note_closed(const FileNode& file) {
  if (file.is_in_image || file.has_lost_name) return;
  holds_changes() ? closed_.push_back(file.path) : written_.note_closed(file.path);
}

// A receipt goes by the order of the changes, which must not be that in which threads came.
void FileSystem::end_superstep() {
  reader_.end_superstep();
  if (!holds_changes()) return;
  if (log_.has_threads()) {
    std::ranges::stable_partition(held_, [](const Change& one) { return one.kind != kSync; });
    std::ranges::stable_sort(held_, {}, &Change::path);
    for (Change& change : std::exchange(held_, {})) add_or_join(held_, std::move(change));
    std::ranges::sort(closed_);
  }
  std::uint64_t outline = 0;
  for (const Change& change : held_) outline += short_digest(change.path) * change.text.size();
  if (log_.get(ObservedLog::Topic::kBatch, [&] { return outline; }) != outline)
    refuse_other_changes();
}

Receipt FileSystem::release(std::optional<Receipt> earlier, bool is_replaying) {
  std::vector<Change> changes = std::exchange(held_, {});
  held_files_.clear();
  held_numbers_.clear();
  held_bytes_ = 0;
  if (earlier) maker_.replay(changes, *earlier);
  Receipt receipt = earlier ? *earlier : maker_.make(changes, is_replaying);
  if (!changes.back().is_of_content()) awaited_result_ = receipt.back().result;
  if (receipt.back().result >= 0) made_names_ = maker_.names_made_by(changes.back());
  nodes_.note_made(changes, receipt);
  for (const std::string& path : std::exchange(closed_, {})) written_.note_closed(path);
  return receipt;
}

void FileSystem::restore(bool is_replaying) {
  snapshots_.restore([&] { written_.restore(); });
  nodes_.restore(is_replaying);
  require_no_command_cut_short(books_);
  tell_of_unheard_commands(books_);
}

// In a replay the disk may be further than the program.
void FileSystem::prepare_save(bool is_replaying) {
  undo_.note_save();
  for (FileNode& file : std::views::values(nodes_.all())) file.is_unsaved = false;
  if (is_replaying) return;
  for (FileNode& file : std::views::values(nodes_.all())) nodes_.bring(file);
  nodes_.prepare_save();
  written_.survey();
  snapshots_.prepare_save();
  for (FileNode& file : std::views::values(nodes_.all()))
    reader_.prepare_save(file, has_changed(file));
}

void FileSystem::finish() {
  maker_.require_none_lost();
  if (!std::exchange(has_finished_, true))
    require_no_command_cut_short(books_, are_results_collected());
}

}  // namespace polder::image
