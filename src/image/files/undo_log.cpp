#include "image/files/undo_log.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>

#include <algorithm>
#include <ranges>

#include "image/files/undoing.hpp"
#include "os/files/files.hpp"
#include "polder/error.hpp"
#include "polder/pages.hpp"

namespace polder::image {
namespace {

using enum Change::Kind;
using enum UndoNote::Kind;

constexpr std::uint64_t kMostKeptBytes = std::uint64_t{1} << 20;
constexpr int kMostNamed = 10;

// The lock's file has this while files are being put back, and then the run that did it.
constexpr std::string_view kUnderWay = "under way";

std::string describe(const UndoNote& state) {
  if (state.kind == kCommandRan) return fmt::format("what the command `{}` did", state.path);
  if (state.size == 0) return "the changes to " + state.path;
  return fmt::format("the changes to {}, which had {} bytes", state.path, state.size);
}

}  // namespace

UndoLog::UndoLog(Job& job, std::function<Moment()> now)
    : worker_(job.untyped()),
      now_(std::move(now)),
      folder_(fmt::format("./{}{:016x}", kUndoPrefix, worker_.job_id())),
      own_path_(fmt::format("{}/{}.notes", folder_, job.rank())),
      own_(read_notes(own_path_)) {
  worker_.settle_with(job.state<Index>("files").id, [this](Index, core::Settling when) {
    may_differ_ = when == core::Settling::kAtTheStart;
    std::error_code another_rank_was_faster;
    if (!may_differ_) std::filesystem::remove_all(folder_, another_rank_was_faster);
  });
}

std::optional<std::uint64_t> UndoLog::identity() const {
  if (own_.identity == 0) return std::nullopt;
  return own_.identity ^ status_of(folder_).inode;  // a copy of the folder may be an old one
}

void UndoLog::note_before(const Change& change) {
  const std::string& path = change.path;
  switch (change.kind) {
    case kSync:
    case kSetMode:
      return;
    case kCommand:
      return add({kCommandRan, change.text});
    case kAppend:
      return note_size(path);
    case kWrite:
    case kResize:
      return change.empties() ? note_content(path) : note_overwriting(path, change.number);
    case kRemove:
      return note_content(path);
    case kRename:
      return note_renaming(path, change.text);
    default:
      if (!status_of(path, false).exists()) note_size(path);
  }
}

void UndoLog::note_size(const std::string& path) {
  if (unkept_bytes_.contains(path)) return;
  const FileStatus now = status_of(path);
  add({status_of(path, false).exists() ? kSize : kAbsent, path, now.size, now.mode});
  unkept_bytes_[path] = now.size;
}

// A large file that is written in place, as by netCDF, is written in the same places again.
void UndoLog::note_overwriting(const std::string& path, std::uint64_t offset) {
  note_size(path);
  if (offset < unkept_bytes_[path] && unkept_bytes_[path] <= kMostKeptBytes) note_content(path);
}

void UndoLog::note_content(const std::string& path) {
  if (!status_of(path, false).exists()) return note_size(path);
  const FileStatus now = status_of(path);
  const auto [unkept, is_first] = unkept_bytes_.try_emplace(path, now.size);
  const std::uint64_t size = std::exchange(unkept->second, 0);
  if (!is_first && size == 0) return;
  if (!S_ISREG(now.mode) || size > kMostKeptBytes) return add({kReplaced, path});
  const std::string content = read_at(open_unseen(path), 0, size);
  add({kContent, path, content.size(), now.mode, content});
}

// What cannot be put back under its old name keeps the new one.
void UndoLog::note_renaming(const std::string& from, const std::string& to) {
  const FileStatus moved = status_of(from);
  const bool stays = !S_ISREG(moved.mode) || moved.size > kMostKeptBytes;
  if (stays && !status_of(to, false).exists() && unkept_bytes_.try_emplace(to, 0).second)
    add({kReplaced, to});
  note_content(from);
  note_content(to);
}

std::uint64_t UndoLog::open_notes() {
  const bool runs_by_itself = worker_.job_id() == 0;
  if (own_.identity == 0 && !runs_by_itself && ::access(".", W_OK) == 0) {
    own_.identity = draw_identity();
    create_directories_durably(folder_);
    write_notes(own_path_, own_);
  }
  return own_.identity;
}

void UndoLog::add(UndoNote note) {
  if (open_notes() == 0) return;
  note.run = worker_.run_id();
  note.moment = now_();
  // A change that is made again after a fault may find itself half made.
  for (const UndoNote& earlier : std::views::reverse(own_.notes)) {
    if (earlier.moment < note.moment) break;
    if (earlier.moment == note.moment && earlier.path == note.path &&
        (earlier.kind != kSize || note.kind <= kSize))
      return;
  }
  own_.notes.push_back(std::move(note));
  const Index job_save = worker_.saves().on_disks;
  if (job_save_ == job_save) return append_note(own_path_, own_.notes.back());
  // The job save before the newest is for --accept-older-save.
  forget_before(std::exchange(job_save_, job_save).value_or(0));
  write_notes(own_path_, own_);
}

// Only the time of each path's last note stays, so that a resume from before it is refused.
void UndoLog::forget_before(Index superstep) {
  std::map<std::string, UndoNote> last;
  const auto is_old = [&](const UndoNote& note) { return note.moment.of_job < superstep; };
  for (const UndoNote& note : own_.notes) {
    if (!is_old(note)) continue;
    last[note.path] = {.kind = std::max(note.kind, kUnknown),
                       .path = note.path,
                       .run = note.run,
                       .moment = note.moment};
  }
  std::vector<UndoNote> kept;
  kept.reserve(own_.notes.size());
  for (auto& [path, note] : last) kept.push_back(std::move(note));
  std::ranges::remove_copy_if(own_.notes, std::back_inserter(kept), is_old);
  own_.notes = std::move(kept);
}

bool UndoLog::is_abandoned(const UndoNote& note) const {
  return note.run != worker_.run_id() && note.moment >= now_();
}

void UndoLog::settle(const std::function<std::vector<std::string>()>& grown) {
  const bool has_settled = std::exchange(settled_run_, worker_.run_id()) == worker_.run_id();
  if (has_settled || core::next_observed(worker_)) return;
  // The run that gave up the observed values may have ended before it had put the files back.
  const bool is_owed =
      read_at(open_unseen(folder_ + "/lock"), 0, kUnderWay.size()) == kUnderWay ||
      std::ranges::any_of(own_.notes, std::bind_front(&UndoLog::is_abandoned, this));
  if (!may_differ_ && !is_owed) return;
  if (status_of(folder_).exists()) take_back_for_all();
  own_ = read_notes(own_path_);
  if (own_.identity != 0) return;
  std::vector<UndoNote> states;  // of a rank whose notes are on another host
  for (const std::string& path : grown()) add(states.emplace_back(UndoNote{kUnknown, path}));
  require_known(states);
}

Descriptor UndoLog::lock_folder() const {
  const std::string path = folder_ + "/lock";
  Descriptor lock(checked(::open(path.c_str(), O_RDWR | O_CREAT | O_DSYNC, 0600), path));
  checked(::flock(lock.get(), LOCK_EX), "cannot lock " + path);
  return lock;
}

void UndoLog::take_back_for_all() {
  const Descriptor lock = lock_folder();
  const std::string run = fmt::format("{:016x}", worker_.run_id());
  if (read_at(lock, 0, run.size()) == run) return;
  checked(write_at(lock, 0, kUnderWay), folder_);

  std::vector<UndoNote> abandoned;
  std::map<std::string, UndoNotes> remaining;
  const auto is_void = std::bind_front(&UndoLog::is_abandoned, this);
  for (const std::filesystem::path& file : list_directory(folder_)) {
    if (file.extension() != ".notes") continue;
    UndoNotes of_rank = read_notes(file);
    std::ranges::copy_if(of_rank.notes, std::back_inserter(abandoned), is_void);
    if (std::erase_if(of_rank.notes, is_void) > 0) remaining[file] = std::move(of_rank);
  }
  std::vector<UndoNote> states = first_states(std::move(abandoned));
  if (now_().of_pod > 0) {  // a halt's save, which does not tell how far the other pods are
    for (UndoNote& state : states) state = {std::max(state.kind, kUnknown), state.path};
  }
  require_known(states);
  const std::string aside = fmt::format("./{}taken-{}", kUndoPrefix, run);
  int count = 0;
  for (const UndoNote& state : states) count += put_back(state, aside) ? 1 : 0;
  for (const auto& [file, notes] : remaining) write_notes(file, notes);
  checked(write_at(lock, 0, run), folder_);
  if (count == 0) return;
  fmt::print(stderr, "{} of the program's files went back to the save. What they lost is in {}\n",
             count, aside);
}

void UndoLog::require_known(const std::vector<UndoNote>& states) const {
  std::string named;
  int count = 0;
  for (const UndoNote& state : states) {
    if (state.kind >= kUnknown && ++count <= kMostNamed)
      named += (count > 1 ? "; " : "") + describe(state);
  }
  const std::string consent = fmt::format("{}/accept-{}", folder_, now_().of_job);
  if (count == 0 || status_of(consent).exists()) return;
  if (count > kMostNamed) named += fmt::format("; and {} more", count - kMostNamed);
  throw UsageError(fmt::format(
      "this resume does again all that came after its save, but cannot take back {}. Undo by hand "
      "what must not happen twice, create the file {}, and resume",
      named, consent));
}

}  // namespace polder::image
