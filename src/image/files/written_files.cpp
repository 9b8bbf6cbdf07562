#include "image/files/written_files.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/syscall.h>

#include <algorithm>
#include <filesystem>
#include <ranges>

#include "image/files/command_reach.hpp"
#include "image/files/obstacle.hpp"
#include "image/files/undoing.hpp"
#include "os/ipc/write_notice.hpp"
#include "polder/error.hpp"

namespace polder::image {
namespace {

using enum Change::Kind;

constexpr std::uint64_t kMostCopiedBytes = std::uint64_t{64} << 20;
constexpr std::int64_t kCoarsestTimeNs = 2'000'000'000;  // to which an archive rounds a file's

// Only a file that has come after this is the user's answer.
std::string mark_of_refusal(const Place& place) {
  return place.book->file(fmt::format("{:016x}.missed", short_digest(place.path)));
}

bool was_given_to_another_rank(const Place& place) {
  return std::ranges::any_of(place.book->of_others(), [&](const Note& note) {
    return note.kind == Note::Kind::kGiven && note.path == place.path;
  });
}

// As when ranks that each had a disk of their own come to share one.
bool is_made_by_another_rank(const Place& place) {
  return status_of(place.path).exists() &&
         std::ranges::any_of(place.book->of_others(),
                             [&](const Note& note) {
                               return (note.is_step_back() || note.kind == Note::Kind::kHas) &&
                                      (note.kind == Note::Kind::kMoved ? note.text : note.path) ==
                                          place.path;
                             }) &&
         !was_given_to_another_rank(place);
}

// Of this rank, and of the others.
bool has_note(const Place& place, const std::function<bool(const Note&, bool is_own)>& is_meant) {
  return std::ranges::any_of(place.all, [&](const auto& book) {
    return std::ranges::any_of(book.second->own(),
                               [&](auto& one) { return is_meant(one, true); }) ||
           std::ranges::any_of(book.second->of_others(),
                               [&](auto& one) { return is_meant(one, false); });
  });
}

// Whether the note says that a command has left what the file now begins with.
bool begins_as_left(const Note& note, const std::string& real) {
  return note.kind == Note::Kind::kLeft && note.path == real &&
         status_unseen(real).size >= note.size &&
         digest_of_beginning(open_despite_mode(real, O_RDONLY), note.size)[0] == note.number;
}

bool is_later(const Note& note, bool is_own, Moment moment) {
  return is_own ? note.moment > moment : note.moment.of_job >= moment.of_job;
}

}  // namespace

std::string renamed(const std::string& path, const std::string& from, const std::string& to) {
  return is_within(path, from) ? to + path.substr(from.size()) : path;
}

void WrittenFiles::note(const Change& change, const Outcome& outcome) {
  if (outcome.result < 0 || change.kind == kCommand) return;
  folders_[change.kind == kMakeFolder ? change.path : folder_of(change.path)] = outcome.stamp;
  if (change.is_of_content()) note_content(files_[change.path], change, outcome);
  if (change.kind == kSetMode && has(change.path))
    files_[change.path].last.after.mode = S_IFREG | change.number;
  if (const std::string& name = change.kind == kRename ? change.text : change.path;
      !removed_.empty() && removed_.erase(name) == 0 &&
      (!change.is_of_content() || change.kind == kCreate))
    removed_.erase(from_start(real_path(name, false)));
  const bool moves = change.kind == kRename && change.path != change.text;
  if (change.kind == kRemove || moves || change.empties())
    end_adoption(change.path, change.empties());
  if (moves) end_adoption(change.text, false);
  if (change.kind == kRemove) forget(change.path);
  if (moves) rename(change.path, change.text, outcome);
  if (change.kind == kRemove || moves) removed_[change.path] = outcome;
}

void WrittenFiles::adopt(const Finding& finding) {
  const auto& [path, outcome, bytes, beginning] = finding;
  if (outcome.after.mode == 0) {
    forget(path);
    removed_[path] = outcome;
    return;
  }
  removed_.erase(path);
  const std::string folder = S_ISDIR(outcome.after.mode) ? path : folder_of(path);
  bring_folder(folder, folders_.try_emplace(folder, outcome.stamp).first->second);
  if (S_ISLNK(outcome.after.mode)) bring_link(links_[path] = finding);
  if (!S_ISREG(outcome.after.mode) || (has(path) && !files_[path].as_found)) return;
  forget(path);
  File& file = files_[path] = {.last = outcome, .as_found = beginning};
  file.was_written_here = !is_away(path, file);
  has_moved_ |= !file.was_written_here;
  if (bytes) file.copy.emplace().write(memory_, 0, *bytes);
  note_closed(path);
}

// A finding goes by its plain path, and the program may use another.
void WrittenFiles::end_adoption(const std::string& path, bool follows_link) {
  const std::string plain = from_start(real_path(path, follows_link));
  if (plain == path) return;
  const auto goes = [&](const auto& entry) { return is_within(entry.first, plain); };
  std::erase_if(folders_, goes);
  std::erase_if(links_, goes);
  for (auto next = files_.lower_bound(plain);
       next != files_.end() && next->first.starts_with(plain); ++next) {
    if (goes(*next) && next->second.as_found) next->second.surveyed = FileStatus{.error = ENOENT};
  }
}

void WrittenFiles::note_content(File& file, const Change& change, const Outcome& outcome) {
  file.as_found.reset();
  file.last = outcome;
  file.is_open = true;
  file.surveyed.reset();
  file.others_version.reset();
  if (change.empties()) file.is_partial = false;
  // Fortran writes over an old file, and then cuts off the rest of that.
  if (!file.copy && (outcome.after.size == 0 || (change.kind == kWrite && change.number == 0))) {
    file.copy.emplace();
    file.is_prefix = outcome.after.size > 0;
    file.closings = 0;
  }
  // No copy has what was written under another name, as through a link.
  const std::string other =
      std::exchange(names_[outcome.stamp.notebook ^ outcome.stamp.name], change.path);
  if (const auto alias = files_.find(other); alias != files_.end() && other != change.path) {
    drop_copy(alias->second);
    if (outcome.after.size > 0) drop_copy(file);
  }
  if (change.kind == kAppend) note_size(change.path, outcome.result);
  if (!file.copy || change.kind == kCreate || change.kind == kSync) return;
  const std::uint64_t offset = change.kind == kAppend ? outcome.result : change.number;
  if (offset + change.text.size() > kMostCopiedBytes ||
      (file.is_prefix && offset > file.copy->bytes().size())) {
    drop_copy(file);
  } else if (change.kind == kResize) {
    file.copy->resize(memory_, offset);
  } else {
    file.copy->write(memory_, offset, change.text);
  }
  if (change.empties()) file.closings = 0;
  if (file.copy && file.copy->bytes().size() == outcome.after.size &&
      std::exchange(file.is_prefix, false))
    file.is_partial = false;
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
  if (file.is_prefix) drop_copy(file);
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
  links_.erase(path);
  if (auto entry = files_.extract(path)) drop_copy(entry.mapped());
}

void WrittenFiles::rename(const std::string& from, const std::string& to, const Outcome& outcome) {
  const Stamp& stamp = outcome.stamp;
  forget(to);
  const auto move_names = [&](const auto& entries) {
    for (auto next = entries.lower_bound(from + '/');
         next != entries.end() && is_within(next->first, from); ++next) {
      removed_[next->first] = outcome;
      removed_.erase(renamed(next->first, from, to));
    }
  };
  move_names(files_);
  move_names(folders_);
  move_names(links_);
  std::map<std::string, File> moved;
  for (auto next = files_.lower_bound(from); next != files_.end() && next->first.starts_with(from);
       next = files_.erase(next)) {
    if (is_within(next->first, from)) next->second.last.stamp = stamp;
    moved[renamed(next->first, from, to)] = next->second;
  }
  files_.merge(moved);
  for (auto& [path, link] : std::exchange(links_, {})) {
    if (is_within(path, from)) link.outcome.stamp = stamp;
    link.path = renamed(path, from, to);
    links_[link.path] = link;
  }
  for (const auto& [folder, last] : std::exchange(folders_, {}))
    folders_[renamed(folder, from, to)] = is_within(folder, from) ? stamp : last;
}

bool WrittenFiles::was_written_on_this_disk(const std::string& path, std::uint64_t identity) {
  if (!has(path) || !books_.are_kept()) return false;
  const Outcome& last = files_.at(path).last;
  const Place place = books_.find(real_path(path));
  return last.after.inode == identity && place.all.contains(last.stamp.notebook) &&
         books_.has_had(place.path, last.stamp);
}

std::string WrittenFiles::known_name(const std::string& path, bool follows_link) const {
  return has(path) || !has_moved_ ? path : from_start(real_path(path, follows_link));
}

FileStatus WrittenFiles::last_status(const std::string& path) const {
  const std::string name = known_name(path);
  if (!has(name)) refuse_lost(path);
  return files_.at(name).last.after;
}

void WrittenFiles::survey() {
  std::uint64_t kept_bytes = 0;
  for (auto& [path, file] : files_) {
    if (!(file.is_here || file.was_written_here) || !(file.copy || file.is_open || file.as_found))
      continue;
    const FileStatus now = status_unseen(path);
    if (std::exchange(file.surveyed, now) != now && file.copy) {
      const std::string_view copy = file.copy->bytes();
      const bool has_room =
          now.size <= kMostBytesAtFirstClosing && kept_bytes + now.size <= kMostClosedBytes;
      std::string bytes;
      if (has_room || now.size == copy.size())
        bytes = read_at(open_despite_mode(path, O_RDONLY | O_NONBLOCK), 0, now.size);
      file.is_partial = now.exists() && (now.size != copy.size() || bytes != copy);
      file.others_version.reset();
      if (file.is_partial && has_room && bytes.size() == now.size)
        file.others_version = std::move(bytes);
    }
    if (file.others_version) kept_bytes += file.others_version->size();
  }
}

void WrittenFiles::restore() {
  if (!books_.are_kept()) return;
  repeat_removals();
  for (const auto& [folder, stamp] : folders_) bring_folder(folder, stamp);
  for (const auto& [path, link] : links_) bring_link(link);
  for (auto& [path, file] : files_) {
    mend_snapshot(path, file);
    has_moved_ = has_moved_ || is_away(path, file);
  }
}

std::vector<std::string> WrittenFiles::find_vanished() const {
  std::vector<std::string> paths;
  for (const auto& [path, file] : files_) {
    if (!file.is_open && (file.is_here || file.was_written_here)) paths.push_back(path);
  }
  std::ranges::copy(std::views::keys(links_), std::back_inserter(paths));
  std::ranges::copy(std::views::keys(folders_), std::back_inserter(paths));
  std::erase_if(paths, [](const std::string& path) { return stat_unseen(path, false); });
  return paths;
}

bool WrittenFiles::is_away(const std::string& path, const Stamp& stamp) {
  return !stat_unseen(path, false) && has_missed(path, stamp);
}

bool WrittenFiles::has_missed(const std::string& path, const Stamp& stamp) {
  const Place place = books_.find(real_path(path, false));
  return stamp.depth <= place.folders_on_mount && !books_.has_had(place.path, stamp);
}

bool WrittenFiles::is_away(const std::string& path, const File& file) {
  return !file.is_here && file.surveyed.value_or(file.last.after).exists() &&
         is_away(path, file.last.stamp);
}

std::vector<std::string> WrittenFiles::away_from(const std::string& folder) {
  std::vector<std::string> names;
  if (!has_moved_) return names;
  const std::string real = real_path(folder);
  for (const auto& [path, file] : files_) {
    if (is_away(path, file) && real_path(folder_of(path)) == real)
      names.push_back(std::filesystem::path(path).filename());
  }
  return names;
}

std::vector<std::string> WrittenFiles::bring_all() {
  std::vector<std::string> lacking;
  if (!books_.are_kept()) return lacking;
  for (auto& [path, file] : files_) {
    if (file.is_here || file.was_written_here ||
        !file.surveyed.value_or(file.last.after).exists() || !has_missed(path, file.last.stamp))
      continue;
    const Place place = books_.open(real_path(path));
    if (stat_unseen(path, false)) {  // an older version, or the user's copy
      if (!is_made_by_another_rank(place) && !bring(path)) lacking.push_back(path);
    } else if (const std::optional<std::string_view> copy = whole_copy(place, file)) {
      put_copy(path, file, *copy);
      place.book->set_has(place.path, file.last.stamp.moment, true);
      place.book->sync();
      file.is_here = true;
    } else {
      lacking.push_back(path);
    }
  }
  return lacking;
}

// Before the command begins, as it cannot be run twice, and may remove the parts that it does find.
void WrittenFiles::require_none_needed(const Change& command, std::vector<std::string> lacking) {
  if (lacking.empty()) return;
  const CommandReach reach(command.path, command.text);
  std::erase_if(lacking, [&](auto& path) { return !reach.may_include(real_path(path)); });
  const std::string waiver =
      books_.open(books_.real_path_of(command)).book->file("commands-need-no-absent-file");
  if (lacking.empty() || stat_unseen(waiver)) return;
  for (const std::string& path : lacking)
    create_unseen(mark_of_refusal(books_.open(real_path(path))), O_TRUNC);
  constexpr std::size_t kMostNamed = 10;
  const std::size_t named = std::min(lacking.size(), kMostNamed);
  throw Obstacle(fmt::format(
      "the program is about to run `{}`, but this machine lacks {}{}, which the rank wrote on "
      "another disk, and the save holds no copy. Copy those here with their time stamps (cp -p), "
      "or create {} if no command needs them, and resume. Keep large files in a folder that all "
      "hosts share",
      command.text, fmt::join(std::span(lacking).first(named), ", "),
      named < lacking.size() ? fmt::format(" and {} more", lacking.size() - named) : "", waiver));
}

// Other ranks may read the file, although this one never looks at it again.
void WrittenFiles::mend_snapshot(const std::string& path, File& file) {
  const FileStatus now = status_unseen(path);
  if (!now.exists()) return;
  const Place place = books_.find(real_path(path));
  if (!place.all.contains(file.last.stamp.notebook)) return;
  if (!books_.has_had(place.path, file.last.stamp)) {
    if (!bring(path)) refuse_lost(path);
  } else if (!is_older_version(path, file)) {
    file.was_written_here = now.size >= file.last.after.size;
  } else if (file.surveyed) {  // or else the job itself may have put it there, long before the save
    older_versions_.push_back(path);
  }
}

void WrittenFiles::replace_older_versions() {
  for (const std::string& path : std::exchange(older_versions_, {})) {
    if (!bring(path)) refuse_lost(path);
  }
}

// The last name first, since a folder must be empty.
void WrittenFiles::repeat_removals() {
  NotebookSet noted;
  std::vector<std::string> newer;
  for (const auto& [path, removal] : std::views::reverse(removed_)) {
    const Stamp& stamp = removal.stamp;
    const Place found = books_.find(real_path(path, false));
    // The notes may lie above the folder that this host has mounted.
    if (stamp.depth > found.folders_on_mount || books_.has_had(found.path, stamp)) continue;
    const auto now = stat_unseen(found.path, false);
    if (!now && !found.book) continue;
    const Place place = books_.open(found.path);
    if (now && S_ISDIR(now->st_mode)) {
      ::rmdir(place.path.c_str());
    } else if (now && !is_made_by_another_rank(place)) {
      if (status_of(place.path, false).changed_ns > removal.after.changed_ns) {
        const std::string asked = fmt::format("{}-{}", mark_of_refusal(place), stamp.moment.of_job);
        // If the rank found nothing to remove, this is no copy of what it removed.
        if (removal.after.exists() && !stat_unseen(asked)) newer.push_back(path);
        create_unseen(asked);
      } else {
        move_aside(*place.book, place.path);
      }
    }
    place.book->add({.kind = Note::Kind::kHas, .path = place.path, .since = stamp.moment});
    noted.emplace(place.book->identity(), place.book);
  }
  for (const auto& [identity, book] : noted) book->sync();
  if (newer.empty()) return;
  throw Obstacle(fmt::format(
      "the program has removed or renamed {} on another disk, but this machine has got a file of "
      "that name since. Remove it unless the program is to find it, and resume",
      fmt::join(newer, ", ")));
}

void WrittenFiles::bring_folder(const std::string& folder, Stamp stamp) {
  stamp.depth = 0;
  std::error_code shows_at_the_next_write;
  if (is_away(folder, stamp)) std::filesystem::create_directories(folder, shows_at_the_next_write);
}

void WrittenFiles::bring_link(const Finding& link) {
  if (!is_away(link.path, link.outcome.stamp)) return;
  if (::syscall(SYS_symlink, link.bytes.value().c_str(), link.path.c_str()) < 0 && errno != EEXIST)
    checked(-1, "cannot make the link " + link.path);
}

// As from a backup that has left out the notes. A copy that has lost its time stamp shows only if
// the file has grown since.
bool WrittenFiles::is_older_version(const std::string& path, const File& file) {
  const FileStatus now = status_unseen(path);
  const FileStatus then = file.surveyed.value_or(file.last.after);
  if (file.last.stamp.run == books_.author().run || !now.exists() || !then.exists()) return false;
  const bool is_dated_back =
      now.changed_ns + (now.size == then.size ? kCoarsestTimeNs : 0) < then.changed_ns;
  if (!is_dated_back &&
      !(file.copy && now.size > 0 && now.size < then.size &&
        file.copy->bytes().starts_with(read_at(open_despite_mode(path, O_RDONLY), 0, now.size))))
    return false;
  const std::string real = real_path(path);
  const Index since = file.surveyed ? books_.job_save_at_start() : file.last.stamp.moment.of_job;
  return !has_note(books_.find(real), [&](const Note& note, bool) {
    using enum Note::Kind;
    if (note.moment.of_job < since) return false;
    if (note.kind == kName || note.kind == kMoved)
      return is_within(real, note.path) || (note.kind == kMoved && is_within(real, note.text));
    if (note.kind == kLeft)
      return (!is_dated_back || note.size == now.size) && begins_as_left(note, real);
    return !is_dated_back && note.kind == kBytes &&
           (note.path == real || note.is_of_file(identity_of(path)));
  });
}

// Others may do as they like with a closed file while the job runs, as they may under any MPI.
bool WrittenFiles::is_as_the_job_left_it(const std::string& path, const File& file) {
  if (is_older_version(path, file)) return false;
  const FileStatus now = status_of(path);
  const Stamp& stamp = file.last.stamp;
  if (file.is_open ? now.exists() && now.size >= file.last.after.size
                   : now.exists() || stamp.run == books_.author().run)
    return true;
  const std::string real = real_path(path);
  const std::uint64_t identity = identity_of(path);
  return has_note(books_.find(real), [&](const Note& note, bool is_own) {
    using enum Note::Kind;
    const bool has_followed = is_later(note, is_own, stamp.moment);
    if (note.kind == kLeft) return has_followed && now.exists() && begins_as_left(note, real);
    if (note.kind == kName || note.kind == kMoved || note.kind == kTaken)
      return has_followed && is_within(real, note.path);
    return now.exists() && (note.path == real || note.is_of_file(identity)) &&
           (!is_own || has_followed);
  });
}

// Of a file that is not as the job was seen to leave it. A static tool, or one in the background,
// changes files unseen, and so does the restore of a backup. Only the user knows which it was.
bool WrittenFiles::is_commands_doing(const Place& place, const File& file) const {
  std::string command;
  const bool has_run = has_note(place, [&](const Note& note, bool is_own) {
    if (note.kind == Note::Kind::kCommand) command = note.text;
    return note.kind == Note::Kind::kCommand && is_later(note, is_own, file.last.stamp.moment);
  });
  const Moment moment = file.last.stamp.moment;
  const std::string answer =
      fmt::format("{}-{}-{}", mark_of_refusal(place), moment.of_job, moment.of_pod);
  if (!has_run || stat_unseen(answer + ".no")) return false;
  if (stat_unseen(answer + ".yes")) return true;
  throw Obstacle(fmt::format(
      "{0} is gone, or older than the job was seen to leave it. If a command of the program did "
      "that, such as `{1}`, create {2}.yes and resume. If not, put the newer file back, or create "
      "{2}.no to get the job's own copy",
      from_start(place.path), command, answer));
}

// As refuse_lost asks for. It may have what was written after the save, if that is to be replayed.
// Any newer file could pass for such a one, so it must have been copied here after the refusal,
// with a time from before it.
bool WrittenFiles::is_users_copy(const Place& place, const File& file, bool has_copy) const {
  const FileStatus now = status_unseen(place.path);
  const FileStatus& then = file.last.after;
  if (!now.exists()) return false;
  const auto equals = [&](const FileStatus& known) {
    return now.changed_ns == known.changed_ns && now.size == known.size;
  };
  if (equals(file.surveyed.value_or(then))) return true;
  if (has_copy) return false;
  if (was_given_to_another_rank(place)) return true;
  const FileStatus refusal = status_unseen(mark_of_refusal(place));
  if (!refusal.exists() || now.changed_ns < then.changed_ns) return false;
  if (now.size == 0 && now.changed_ns >= refusal.changed_ns) return true;
  const timespec came = stat_unseen(place.path).value().st_ctim;
  return now.size >= then.size && now.changed_ns < refusal.changed_ns &&
         came.tv_sec * 1'000'000'000 + came.tv_nsec >= refusal.changed_ns &&
         (now.size == then.size || !books_.has_forked_since(file.last.stamp));
}

// No save has seen what other ranks wrote after it, and their replays will not write that again.
std::optional<std::string_view> WrittenFiles::whole_copy(const Place& place,
                                                         const File& file) const {
  const auto is_later_write = [&](const Note& note) {
    return note.is_of_content() && note.path == place.path &&
           note.moment.of_job >= books_.job_save_at_start();
  };
  if (!file.copy || file.is_prefix ||
      (place.all.contains(file.last.stamp.notebook) &&
       books_.has_had(place.path, file.last.stamp) &&
       std::ranges::any_of(place.book->of_others(), is_later_write)))
    return std::nullopt;
  if (file.is_partial) return file.others_version;
  return file.copy->bytes();
}

void WrittenFiles::put_copy(const std::string& path, const File& file, std::string_view bytes) {
  const Place place = books_.open(real_path(path));
  undo_.note_before({kCreate, path}, place);
  undo_.note_before({kResize, path}, place);
  undo_.sync(place.all);
  const mode_t mode = file.last.after.mode & ACCESSPERMS;
  std::filesystem::create_directories(folder_of(place.path));
  input_socket::Path unused;
  input_socket::ask(input_socket::Act::kWrite, AT_FDCWD, path.c_str(),
                    {O_WRONLY | O_CREAT | O_TRUNC}, unused);
  Descriptor out = open_unseen(path, O_WRONLY | O_CREAT | O_TRUNC);
  if (!out && errno == EACCES) out = open_despite_mode(path, O_WRONLY | O_TRUNC);
  if (out) ::fchmod(out.get(), mode);
  if (!out || write_at(out, 0, bytes) < 0) checked(-1, "cannot write " + path);
  write_notice::tell_of_copy(out.get());
  sync_path(path);
  sync_path(folder_of(place.path));
  undo_.note_changes_made();
}

bool WrittenFiles::bring(const std::string& path, bool follows_link) {
  books_.prepare_look_at(path);
  if (const std::string name = known_name(path, follows_link); name != path)
    return !has(name) || bring(name);
  const auto found = files_.find(path);
  if (found == files_.end() || found->second.is_here || !books_.are_kept()) return true;
  File& file = found->second;
  if (file.surveyed && !file.surveyed->exists() && !file.is_open) return true;  // others took it
  const std::string real = real_path(path);
  const bool was_here = books_.has_had(real, file.last.stamp);
  if (was_here && is_as_the_job_left_it(path, file)) return file.is_here = true;
  // As when every rank's command has unpacked the same input.
  if (const std::uint64_t size = file.last.after.size;
      file.as_found && !file.is_partial && status_unseen(path).exists() &&
      status_unseen(path).size == size &&
      digest_of_beginning(open_unseen(path), size) == file.as_found)
    return file.is_here = true;
  const Place place = books_.open(real);
  const auto require_no_namesake = [&] {
    if (!was_here && !place.all.contains(file.last.stamp.notebook) &&
        is_made_by_another_rank(place)) {
      throw UsageError(
          fmt::format("the program goes on with {}, which it began on another disk, but this "
                      "machine has another "
                      "rank's file of that name. Resume with as many machines as the job began "
                      "with, and a spare",
                      path));
    }
  };
  require_no_namesake();
  const std::optional<std::string_view> copy = whole_copy(place, file);
  if (is_users_copy(place, file, copy.has_value())) {
    require_no_namesake();  // another rank may have brought its own meanwhile
    place.book->add({Note::Kind::kGiven, real});
  } else {
    if (was_here && is_commands_doing(place, file)) return file.is_here = true;
    if (!copy) return false;
    if (was_here) set_aside(*place.book, path, 0, status_of(path).size);
    put_copy(path, file, *copy);
    require_no_namesake();
  }
  place.book->set_has(real, file.last.stamp.moment, true);
  place.book->sync();
  return file.is_here = true;
}

void WrittenFiles::bring_to_rename(const std::string& from, const std::string& to) {
  std::vector<std::string> absent;
  for (auto next = files_.lower_bound(from); next != files_.end() && next->first.starts_with(from);
       ++next) {
    if (is_within(next->first, from) && !bring(next->first)) absent.push_back(next->first);
  }
  for (const std::string& path : absent) {
    const std::string next = real_path(renamed(path, from, to));
    if (is_collected(next)) refuse_lost(path);  // it would never arrive under that name
    const Place place = books_.open(next);
    place.book->set_has(place.path, books_.author().now(), false);
  }
}

void WrittenFiles::refuse_lost(const std::string& path) const {
  if (books_.are_kept()) create_unseen(mark_of_refusal(books_.open(real_path(path))), O_TRUNC);
  throw Obstacle(
      fmt::format("the program goes on with {}, but this machine lacks the {} bytes that it had, "
                  "and the save holds no copy. Copy the file here with its time stamp (cp -p), or "
                  "create an empty one to go on without them, and resume. Keep large files, and "
                  "those that several ranks write, in a folder that all hosts share",
                  path, has(known_name(path)) ? last_status(path).size : 0));
}

}  // namespace polder::image
