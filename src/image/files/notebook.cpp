#include "image/files/notebook.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/syscall.h>

#include <algorithm>
#include <csignal>
#include <ranges>
#include <set>
#include <sstream>
#include <thread>

#include "model/operations.hpp"
#include "os/files/files.hpp"
#include "polder/error.hpp"

#include "image/files/obstacle.hpp"

namespace polder::image {
namespace {

namespace fs = std::filesystem;
using enum Note::Kind;

constexpr std::chrono::milliseconds kPollPeriod{2};
constexpr std::size_t kLongestText = std::size_t{2} * PATH_MAX;

std::string text_of(std::uint64_t identity) {
  return std::string(chars_in(core::bytes_of(identity)));
}

std::optional<std::uint64_t> identity_at_start_of(const Descriptor& file) {
  const std::string bytes = read_at(file, 0, sizeof(std::uint64_t));
  if (bytes.size() < sizeof(std::uint64_t)) return std::nullopt;
  return load_unaligned<std::uint64_t>(bytes_in(bytes).data());
}

std::string settled_mark(const Author& author) {
  return fmt::format("{:016x}.settled", author.timeline);
}

Descriptor lock_of_changes(fs::path notes) {
  return create_unseen(notes.replace_extension(".changing"));
}

// Its number, and then what no other process of any host has. Empty if that is not known.
std::string describe_process(pid_t process) {
  const auto text_in = [](const std::string& path) { return read_at(open_unseen(path), 0, 1024); };
  const std::string status = text_in(fmt::format("/proc/{}/stat", process));
  const std::string boot = text_in("/proc/sys/kernel/random/boot_id");
  if (status.empty() || boot.empty()) return "";
  constexpr int kFieldsFromNameToStart = 20;
  std::istringstream fields(status.substr(status.rfind(')') + 1));
  std::string start;
  for (int field = 0; field < kFieldsFromNameToStart; ++field) fields >> start;
  return fmt::format("{} {} {} {}", process, start, status_unseen("/proc/self/ns/pid").inode, boot);
}

// It has been replaced, and would end itself as soon as it noticed.
bool end_holder_on_this_host(const Descriptor& lock) {
  const std::string holder = read_at(lock, 0, 1024);
  const auto process = static_cast<pid_t>(std::strtol(holder.c_str(), nullptr, 10));
  const std::string here = process > 0 && process != ::getpid() ? describe_process(process) : "";
  return !here.empty() && holder.starts_with(here) && ::kill(process, SIGKILL) == 0;
}

void await_changes(const fs::path& notes) {
  const Descriptor lock = lock_of_changes(notes);
  if (::flock(lock.get(), LOCK_EX | LOCK_NB) == 0 || errno != EWOULDBLOCK) return;
  if (!end_holder_on_this_host(lock)) {
    fmt::print(stderr,
               "an earlier process of rank {} stands still in the middle of changing files in {}. "
               "The job waits until it has woken or ended\n",
               notes.stem().string(), notes.parent_path().parent_path().string());
  }
  ::flock(lock.get(), LOCK_EX);
}

}  // namespace

std::string Author::notebook_in(const std::string& folder) const {
  return fs::path(folder) / fmt::format("{}{:016x}", kUndoPrefix, job);
}

std::optional<std::uint64_t> Notebook::identity_in(const std::string& folder,
                                                   const Author& author) {
  if (!is_own_folder(author.notebook_in(folder))) return std::nullopt;
  return identity_at_start_of(open_unseen(author.notebook_in(folder) + "/identity"));
}

void Notebook::create_in(const std::string& folder, const Author& author) {
  const std::string path = author.notebook_in(folder);
  const fs::path draft = fmt::format("{}-{}", path, author.rank);
  create_private_folder(draft);
  create_unseen(draft / settled_mark(author));
  create_unseen(draft / "turns");
  write_durably(draft / "identity", text_of(draw_identity()));
  if (::rename(draft.c_str(), path.c_str()) < 0) fs::remove_all(draft);  // another rank was faster
  sync_path(folder);
}

Notebook::Notebook(std::string folder, std::uint64_t identity, const Author& author)
    : folder_(std::move(folder)), identity_(identity), author_(author) {
  ::syscall(SYS_chmod, file("").c_str(), S_IRWXU);  // release 0.4.0 let anybody in
}

std::string Notebook::file(std::string_view name) const {
  return fs::path(author_.notebook_in(folder_)) / name;
}

std::string Notebook::aside() const {
  return fs::path(folder_) / fmt::format("{}taken-{:016x}", kUndoPrefix, author_.run);
}

std::string Notebook::own_file() const { return file(fmt::format("{}.notes", author_.rank)); }

// Paths are stored from the folder on, so that it can be moved, or mounted elsewhere.
std::string Notebook::stored(Note note) const {
  note.path = fs::path(note.path).lexically_relative(folder_);
  if (note.kind == kMoved) note.text = fs::path(note.text).lexically_relative(folder_);
  return sealed(note);
}

std::vector<Note> Notebook::read(const Descriptor& file) const {
  std::vector<Note> notes = read_notes(file);
  for (Note& note : notes) {
    if (!note.path.empty()) note.path = (fs::path(folder_) / note.path).lexically_normal();
    if (note.kind == kMoved) note.text = (fs::path(folder_) / note.text).lexically_normal();
  }
  return notes;
}

std::vector<std::string> Notebook::files_of_ranks() const {
  std::vector<std::string> files;
  for (const fs::path& path : list_directory(file(""))) {
    if (path.extension() == ".notes") files.push_back(path);
  }
  return files;
}

const std::vector<Note>& Notebook::own() {
  if (own_) return *own_;
  const Descriptor former = open_unseen(own_file());
  own_ = read(former);
  write_all();
  await_changes(own_file());
  if (std::vector<Note> again = read(former); again.size() > own_->size()) {
    own_ = std::move(again);
    write_all();
  }
  for (const Note& note : *own_) enter(note);
  return *own_;
}

// A frozen rank keeps its lock, but its successor gives the name to another file.
std::vector<Note> Notebook::of_others() const {
  std::vector<Note> notes;
  for (const std::string& path : files_of_ranks()) {
    if (path == own_file()) continue;
    Descriptor file = open_unseen(path);
    for (; ::flock(file.get(), LOCK_SH | LOCK_NB) < 0 && errno == EWOULDBLOCK;
         file = open_unseen(path)) {
      std::this_thread::sleep_for(kPollPeriod);
    }
    std::ranges::move(read(file), std::back_inserter(notes));
  }
  return notes;
}

Descriptor Notebook::begin_work() {
  own();
  Descriptor file = open_own_or_die();
  ::flock(file.get(), LOCK_EX);
  return file;
}

Descriptor Notebook::begin_changes() const {
  Descriptor lock = lock_of_changes(own_file());
  static const std::string self = describe_process(::getpid());
  open_own_or_die();
  write_at(lock, 0, self);
  ::flock(lock.get(), LOCK_EX);
  open_own_or_die();
  return lock;
}

void Notebook::replace_all_authors() const {
  for (const std::string& path : files_of_ranks()) {
    checked(write_at(open_unseen(path, O_WRONLY), 0, text_of(0)), "cannot write " + path);
    await_changes(path);
  }
}

void Notebook::write_all() const {
  std::string bytes = text_of(author_.identity);
  for (const Note& note : own_.value()) bytes += stored(note);
  write_durably(own_file(), bytes);
}

Descriptor Notebook::open_own_or_die() const {
  Descriptor file = open_unseen(own_file(), O_RDWR);
  checked(file.get(), "cannot write " + own_file());
  if (identity_at_start_of(file) != author_.identity) ::kill(::getpid(), SIGKILL);
  return file;
}

void Notebook::add(Note note) {
  note.timeline = author_.timeline;
  note.run = author_.run;
  note.pod = author_.pod;
  note.moment = author_.now();
  unsynced_.push_back(std::move(note));
}

bool Notebook::has_new_step_back() const {
  return std::ranges::any_of(unsynced_, &Note::is_step_back);
}

void Notebook::sync(std::uint64_t turn) {
  if (unsynced_.empty()) return;
  own();
  if (std::ranges::any_of(unsynced_, [](const Note& note) { return !note.kept.empty(); }))
    sync_path(file(""));
  std::string bytes;
  for (Note& note : std::exchange(unsynced_, {})) {
    note.turn = turn;
    bytes += stored(note);
    enter(own_.value().emplace_back(std::move(note)));
  }
  const Descriptor file = open_own_or_die();
  const std::string failure = "cannot write " + own_file();
  checked(write_at(file, ::lseek(file.get(), 0, SEEK_END), bytes), failure);
  checked(::fdatasync(file.get()), failure);
  open_own_or_die();
}

void Notebook::enter(const Note& note) {
  if (note.kind == kDone) spans_[note.since] = std::max(spans_[note.since], note.moment);
  if (note.kind == kHas || note.kind == kLacks)
    exceptions_[{note.path, note.since}] = note.kind == kHas;
}

// The last of all notes that are alike stays, so that a resume from before it is refused.
void Notebook::forget_before(std::int64_t superstep) {
  const auto is_due = [&](const Note& note) {
    return note.moment.of_job < superstep && !note.is_forgotten;
  };
  if (!own_ || std::ranges::none_of(*own_, is_due) || !is_in_place()) return;
  std::set<std::string> unneeded;
  std::set<std::tuple<Note::Kind, std::string, Moment, std::uint64_t>> seen;
  std::vector<Note> rest;
  for (Note& note : std::views::reverse(*own_)) {
    if (is_due(note)) {
      note.is_forgotten = true;
      if (note.kind == kDone) note.text.clear();
      if (!note.kept.empty()) unneeded.insert(std::exchange(note.kept, {}));
    }
    const std::uint64_t subject = note.kind == kGone ? note.number : 0;
    if (!note.is_forgotten || seen.emplace(note.kind, note.path, note.since, subject).second)
      rest.push_back(std::move(note));
  }
  own_->assign(std::move_iterator(rest.rbegin()), std::move_iterator(rest.rend()));
  open_own_or_die();
  write_all();
  for (const std::string& name : unneeded) fs::remove_all(file(name));
}

bool Notebook::has(const std::string& path, Moment batch) {
  own();
  if (const auto found = exceptions_.find({path, batch}); found != exceptions_.end())
    return found->second;
  return std::ranges::any_of(
      spans_, [&](const auto& span) { return span.first <= batch && batch <= span.second; });
}

void Notebook::set_has(const std::string& path, Moment batch, bool has) {
  own();
  if (!has || batch != author_.now() || exceptions_.contains({path, batch}))
    add({.kind = has ? kHas : kLacks, .path = path, .since = batch});
}

// Opening a file makes NFS ask the server for its size.
std::uint64_t Notebook::last_turn() const {
  return checked(::lseek(create_unseen(file("turns")).get(), 0, SEEK_END), file("turns"));
}

void Notebook::take_turn(std::uint64_t turn) const {
  checked(write_at(create_unseen(file("turns"), O_DSYNC), turn - 1, "\n"),
          "cannot write " + file("turns"));
}

void Notebook::enlist(std::string_view ending, const std::string& text) const {
  const std::string path = file(fmt::format("{:016x}{}", short_digest(text), ending));
  if (status_of(path).size == text.size()) return;
  checked(write_at(create_unseen(path, O_DSYNC), 0, text), "cannot write " + path);
  sync_path(file(""));
}

std::vector<std::string> Notebook::listed_in(const std::string& folder, const Author& author,
                                             std::string_view ending) {
  std::vector<std::string> texts;
  for (const fs::path& path : list_directory(author.notebook_in(folder))) {
    if (path.extension() == ending) texts.push_back(read_at(open_unseen(path), 0, kLongestText));
  }
  std::erase(texts, "");
  return texts;
}

void Notebook::refer_to(const std::string& folder) const {
  if (folder != folder_) enlist(".reference", folder);
}

std::vector<std::string> Notebook::references() const {
  return listed_in(folder_, author_, ".reference");
}

bool Notebook::is_settled() const { return status_of(file(settled_mark(author_))).exists(); }

void Notebook::mark_as_settled() const { create_unseen(file(settled_mark(author_))); }

std::vector<Note> steps_back_in(const NotebookSet& books) {
  std::vector<Note> steps;
  for (const auto& [identity, book] : books) {
    for (const std::string& path : book->files_of_ranks()) {
      const bool is_own = path == book->own_file();
      for (Note& note : book->read(open_unseen(path))) {
        note.is_own = is_own;
        if (!note.kept.empty()) note.kept = book->file(note.kept);
        if (note.is_step_back()) steps.push_back(std::move(note));
      }
    }
  }
  std::ranges::stable_sort(steps, {}, &Note::turn);
  return steps;
}

NotebookLocks::NotebookLocks(const NotebookSet& books) {
  for (const auto& [identity, book] : books) {
    if (::flock(locks_.emplace_back(open_unseen(book->file("lock"), O_RDWR | O_CREAT)).get(),
                LOCK_EX) < 0)
      failure_ = book->folder();
  }
}

void NotebookLocks::require() const {
  if (!failure_) return;
  throw Obstacle(fmt::format(
      "the program's files in {} must be mended after a fault, and that needs a file lock. Mount "
      "the file system with locks, and resume",
      *failure_));
}

}  // namespace polder::image
