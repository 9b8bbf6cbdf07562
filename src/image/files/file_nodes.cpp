#include "image/files/file_nodes.hpp"

#include <fmt/core.h>
#include <sys/syscall.h>

#include <array>
#include <filesystem>
#include <ranges>
#include <utility>

#include "polder/error.hpp"

namespace polder::image {
namespace {

namespace fs = std::filesystem;

// With more, a closed file gives up its descriptor, and is looked for when its changes are made.
constexpr std::size_t kMostNodesWithDescriptors = 256;
// Other ranks pin a file for themselves at their next save, and a resume may go back by two.
constexpr int kJobSavesForIdlePin = 3;
constexpr off_t kMostBytesToCopy = off_t{64} << 20;  // by each rank, within a save

std::uint64_t number_on_disk(const std::string& path, bool follows_links = true) {
  const auto status = stat_unseen(path, follows_links);
  if (!status) return number_of_path(real_path(path, follows_links));
  return number_of_path(fmt::format("{} {}", status->st_dev, identity_of(path, follows_links)));
}

void add_entries(const std::string& folder, std::vector<std::string>& names) {
  std::error_code unreadable;
  for (const auto& entry : fs::directory_iterator(path_of(open_unseen(folder)), unreadable))
    names.push_back(fs::path(folder) / entry.path().filename());
}

}  // namespace

bool is_at(const FileNode& node, const std::string& path, bool follows_links) {
  return node.identity != 0 && identity_of(path, follows_links) == node.identity;
}

FileNode& FileNodes::use(std::uint64_t number, const std::string& path) {
  const auto [place, is_new] = nodes_.try_emplace(number, FileNode{number, path});
  FileNode& node = place->second;
  if (is_new) node.is_unsaved = true;
  // Each opening asks the agent whether its copy still serves.
  if (node.sources.copy) node.sources.is_of_job.reset();
  ++node.users;
  return node;
}

void FileNodes::release(FileNode& node) {
  if (--node.users == 0 && nodes_.size() > kMostNodesWithDescriptors) {
    node.real = {};
    node.sources = {};
    node.is_here = false;
  }
  end_if_unused(node);
}

void FileNodes::end_if_unused(FileNode& node) {
  if (node.held) return;
  // Linux runs no file that is open for writing.
  if (node.users > 0 && node.writers == 0 && std::exchange(node.is_written, false) && node.real)
    attach(node, path_of(node.real));
  if (node.users > 0) return;
  // Fortran removes a file before it closes it. No note speaks of that pin, but a save may.
  if (node.is_unsaved && node.has_lost_name && node.real && books_.are_kept() &&
      !is_open_elsewhere(node.real)) {
    if (const auto book = books_.find(real_path(node.path, false)).book)
      ::syscall(SYS_unlink, pin_of(*book, node.identity).c_str());
  }
  node.content.resize(memory_, 0);
  nodes_.erase(nodes_.find(node.number));
}

FileNode* FileNodes::named(const std::string& path) {
  for (FileNode& node : std::views::values(nodes_)) {
    if (node.path == path && !node.is_in_image && !node.has_lost_name) return &node;
  }
  return nullptr;
}

std::uint64_t FileNodes::unused_number(std::uint64_t wish) const {
  while (nodes_.contains(wish)) ++wish;
  return wish;
}

void FileNodes::note_renaming(const std::string& from, const std::string& to) {
  for (FileNode& node : std::views::values(nodes_)) {
    if (!node.has_lost_name || node.path != from) node.path = renamed(node.path, from, to);
    if (!node.name_at_save.empty()) node.name_at_save = renamed(node.name_at_save, from, to);
    if (!node.has_lost_name && is_within(node.last_name(), to)) node.seen = books_.author().now();
  }
}

void FileNodes::note_loss_of_name(const std::string& path) {
  for (FileNode& node : std::views::values(nodes_)) {
    if (node.path != path) continue;
    node.has_lost_name = true;
    if (!std::exchange(node.is_leaving, false)) continue;
    node.is_in_image = true;
    node.real = {};
    node.sources = {};
  }
}

void FileNodes::note_staying() {
  for (FileNode& node : std::views::values(nodes_)) {
    if (std::exchange(node.is_leaving, false)) node.content.resize(memory_, 0);
  }
}

void FileNodes::note_made(std::span<const Change> changes, const Receipt& receipt) {
  std::map<std::uint64_t, Outcome> outcomes;  // by number
  for (std::size_t place = 0; place < changes.size(); ++place) {
    const Change& change = changes[place];
    if (change.file != nullptr) outcomes[change.file->number] = receipt[place];
    if (receipt[place].result < 0) continue;
    if (change.kind == Change::Kind::kRemove) note_loss_of_name(change.path);
    if (change.kind != Change::Kind::kRename || change.path == change.text) continue;
    note_loss_of_name(change.text);
    note_renaming(change.path, change.text);
  }
  note_staying();
  for (const auto& [number, outcome] : outcomes) {
    FileNode& node = nodes_.at(number);
    node.held.reset();
    node.is_due = false;
    if (!node.real) {
      node.identity = outcome.after.inode;
      node.run = outcome.stamp.run;
      node.is_here = false;
      if (node.users > 0) attach_if_at(node, node.path);
    }
    end_if_unused(node);
  }
}

std::uint64_t FileNodes::number_at(const std::string& path, bool follows_links) {
  const std::uint64_t number = number_on_disk(path, follows_links);
  const auto given = numbers_.find(number);
  return given != numbers_.end() ? given->second : number;
}

void FileNodes::attach(FileNode& node, const std::string& path) {
  const int access = !node.is_written ? O_RDONLY : node.is_read ? O_RDWR : O_WRONLY;
  Descriptor file = open_despite_mode(path, access | O_NONBLOCK);
  if (!file && errno == EMFILE) checked(-1, "cannot open " + node.path);
  if (!file) return;
  node.real = std::move(file);
  node.identity = identity_of(path_of(node.real));
  node.run = books_.author().run;
  if (const std::uint64_t number = number_on_disk(path_of(node.real)); number != node.number)
    numbers_[number] = node.number;
}

bool FileNodes::attach_if_at(FileNode& node, const std::string& path) {
  if (!node.real && is_lasting(node.identity) && is_at(node, path)) attach(node, path);
  return static_cast<bool>(node.real);
}

bool FileNodes::is_ordered(const Note& note, const FileNode& node) const {
  return note.pod == books_.author().pod || note.moment.of_job != node.seen.of_job;
}

FileNodes::Taking FileNodes::taking_of_name(const FileNode& node) {
  using enum Note::Kind;
  if (!books_.are_kept()) return Taking::kNone;
  const Place place = books_.find(real_path(node.last_name()));
  Taking taking = Taking::kNone;
  for (const Note& note : steps_back_in(place.all)) {
    const bool takes =
        (note.kind == kMoved || note.kind == kName) && is_within(place.path, note.path);
    if ((!takes && note.kind != kCommand) || (is_ordered(note, node) && note.moment < node.seen))
      continue;
    // The rank knows what came of its own calls.
    const bool is_certain = takes && is_ordered(note, node) && !note.is_own;
    taking = std::max(taking, is_certain ? Taking::kCertain : Taking::kPossible);
  }
  return taking;
}

void FileNodes::require_own_name(const FileNode& node) {
  if (!node.is_written || node.is_due || node.identity == 0 || is_at(node, node.last_name()) ||
      taking_of_name(node) != Taking::kCertain)
    return;
  throw UsageError(fmt::format(
      "the program goes on writing what was {}, but another rank has renamed or removed that, and "
      "nothing tells which file it is on this disk. Resume with --accept-changed-inputs, which "
      "puts "
      "the files back to the save",
      node.last_name()));
}

void FileNodes::require_not_gone(const FileNode& node) {
  if (!is_gone(node)) return;
  throw UsageError(fmt::format(
      "the program goes on with what was {}, but a command may have removed or replaced that "
      "before "
      "a save could keep it. Resume with --accept-changed-inputs, which goes back to the save",
      node.path));
}

std::string FileNodes::search(const FileNode& node, bool in_notes_too) {
  const std::string last = real_path(node.last_name(), !node.has_lost_name);
  const NotebookSet books = books_.are_kept() ? books_.find(last).all : NotebookSet();
  std::vector<std::string> names{last};
  std::string moved = last;
  for (const Note& note : steps_back_in(books)) {
    if (note.kind == Note::Kind::kAbsent || note.is_of_file(node.identity))
      names.push_back(note.path);
    if (note.kind != Note::Kind::kMoved) continue;
    names.push_back(note.text);
    if (is_within(last, note.path)) names.push_back(renamed(last, note.path, note.text));
    if (is_within(moved, note.path)) names.push_back(moved = renamed(moved, note.path, note.text));
  }
  add_entries(folder_of(last), names);
  for (const auto& [identity, book] : books) {
    if (in_notes_too) add_entries(book->file(""), names);
  }
  const auto found =
      std::ranges::find_if(names, [&](const auto& name) { return is_at(node, name, false); });
  return found != names.end() ? *found : "";
}

bool FileNodes::find_again(FileNode& node) {
  if (node.is_in_image || node.is_due) return false;
  if (attach_if_at(node, node.last_name())) return true;
  // Between two runs a user may move a file away, or restore another one's content into it.
  return is_lasting(node.identity) &&
         (node.run == books_.author().run || node.has_lost_name ||
          taking_of_name(node) != Taking::kNone) &&
         attach_if_at(node, search(node, true));
}

bool FileNodes::is_gone(const FileNode& node) {
  const auto may_have_taken_it = [&](const Note& note) {
    return note.kind == Note::Kind::kCommand && note.run == node.run &&
           !(is_ordered(note, node) && note.moment < node.seen) &&
           note.number == identity_of(folder_of(note.kept));
  };
  return !node.real && is_lasting(node.identity) && !is_at(node, node.last_name()) &&
         written_.was_written_on_this_disk(node.path, node.identity) &&
         std::ranges::any_of(steps_back_in(books_.find(real_path(node.path)).all),
                             may_have_taken_it);
}

// Nobody can read such a file again. But between two runs, it may be the user who has taken it.
bool FileNodes::attach_blank(FileNode& node) {
  if (node.is_read || node.run != books_.author().run) return false;
  const FileStatus last = written_.last_status(node.path);
  const Descriptor blank = open_unseen(folder_of(node.path), O_TMPFILE | O_RDWR);
  if (blank && ::ftruncate(blank.get(), last.size) == 0 && ::fchmod(blank.get(), last.mode) == 0)
    attach(node, path_of(blank));
  return static_cast<bool>(node.real);
}

bool FileNodes::has_stand_in(const FileNode& node) const {
  return node.real && number_on_disk(path_of(node.real)) != node.number;
}

void FileNodes::disown_stand_in(const FileNode& node) {
  numbers_.erase(number_on_disk(path_of(node.real)));
}

void FileNodes::restore(bool is_replaying) {
  for (FileNode& node : std::views::values(nodes_)) {
    // In a folder that was copied, only its name tells the file, and others may soon take that.
    if (!find_again(node) && !is_replaying && !node.is_in_image &&
        taking_of_name(node) == Taking::kNone)
      bring(node);
  }
}

bool FileNodes::bring(FileNode& node) {
  if (node.is_here || node.is_in_image || node.is_due) return true;
  if (find_again(node)) {
    node.replayed.clear();
    return node.is_here = !is_at(node, node.path) || written_.bring(node.path);
  }
  if (node.has_lost_name && node.name_at_save.empty()) return false;
  if (is_gone(node)) return node.is_here = attach_blank(node);
  require_own_name(node);
  if (!written_.bring(node.last_name())) return false;
  attach(node, node.last_name());
  // The agent may have a copy of an input that this host lacks.
  return node.is_here = node.real || node.name_at_save.empty() || !node.is_written;
}

void FileNodes::bring_all() {
  if (std::exchange(has_brought_all_, true)) return;
  for (FileNode& node : std::views::values(nodes_)) bring(node);
}

std::string FileNodes::present_name(const FileNode& node) {
  if (std::string name = last_name_of(node.real); is_at(node, name, false)) return name;
  if (links_of(node.real) == 0) return "";
  const std::string other = search(node, false);
  return other.empty() ? pin(node.real, node.path) : other;
}

std::string FileNodes::pin_of(const Notebook& book, std::uint64_t identity) const {
  return book.file(fmt::format("{:016x}.open-in-{}", identity, books_.author().rank));
}

std::string FileNodes::pin(const Descriptor& file, const std::string& last_name) {
  const auto book = books_.are_kept() ? books_.find(real_path(last_name, false)).book : nullptr;
  if (!book) return "";
  std::string name = pin_of(*book, identity_of(path_of(file)));
  const long result = ::syscall(SYS_linkat, AT_FDCWD, path_of(file).c_str(), AT_FDCWD, name.c_str(),
                                AT_SYMLINK_FOLLOW);
  if (result < 0) return errno == EEXIST ? name : "";
  sync_path(book->file(""));
  return name;
}

void FileNodes::pin_if_open(const std::string& path) {
  const auto status = stat_unseen(path, false);
  if (!status || !S_ISREG(status->st_mode)) return;
  for (const FileNode& node : std::views::values(nodes_)) {
    if (node.is_leaving && is_at(node, path)) return;
  }
  if (const Descriptor file = open_despite_mode(path, O_RDONLY); file && is_open_elsewhere(file))
    pin(file, path);
}

// A command has taken the file's last name, so the rank goes on with a copy as its pin. A link made
// before the command would show: gzip, for one, refuses a file that has two.
void FileNodes::pin_copy(FileNode& node) {
  const auto status = stat_unseen(path_of(node.real));
  if (!status || !S_ISREG(status->st_mode) || status->st_size > kMostBytesToCopy) return;
  if (is_open_elsewhere(node.real) && !can_lease(node.real, F_RDLCK)) return;
  const auto book = books_.are_kept() ? books_.find(real_path(node.path, false)).book : nullptr;
  if (!book) return;
  const std::string bytes =
      read_at(open_despite_mode(path_of(node.real), O_RDONLY), 0, status->st_size);
  const Descriptor copy = open_unseen(book->file(""), O_TMPFILE | O_RDWR);
  const std::array times{status->st_atim, status->st_mtim};
  if (!copy || write_at(copy, 0, bytes) < 0 ||
      std::cmp_not_equal(status_of(copy).size, status->st_size) ||
      ::fchmod(copy.get(), status->st_mode & ACCESSPERMS) < 0 ||
      ::futimens(copy.get(), times.data()) < 0 || ::fsync(copy.get()) < 0)
    return;
  if (const std::string name = pin(copy, node.path); !name.empty()) attach(node, name);
}

void FileNodes::prepare_save() {
  for (FileNode& node : std::views::values(nodes_)) {
    if (!node.real) continue;
    if (node.users > 0 && !node.is_leaving && links_of(node.real) == 0) pin_copy(node);
    if (!is_at(node, node.last_name())) node.name_at_save = from_start(present_name(node));
    if (is_at(node, node.last_name())) node.seen = books_.author().now();
  }
  if (std::exchange(job_save_, books_.job_save()) != books_.job_save()) remove_old_pins();
}

void FileNodes::remove_old_pins() {
  std::map<std::string, int> idle;
  for (const auto& [identity, book] : books_.reachable()) {
    std::vector<std::string> names;
    add_entries(book->file(""), names);
    for (const FileNode& node : std::views::values(nodes_))
      std::erase(names, pin_of(*book, node.identity));
    for (const std::string& name : names) {
      if (fs::path(name).extension() != fs::path(pin_of(*book, 0)).extension()) continue;
      idle[name] = idle_pins_[name] + 1;
      if (idle[name] >= kJobSavesForIdlePin) ::syscall(SYS_unlink, name.c_str());
    }
  }
  idle_pins_ = std::move(idle);
}

}  // namespace polder::image
