#include "image/files/change_maker.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <spawn.h>
#include <sys/uio.h>
#include <sys/wait.h>

#include <array>

#include "polder/error.hpp"

namespace polder::image {
namespace {

using enum Change::Kind;

std::string folder_of(const Change& change) {
  return change.kind == kCommand ? change.path : image::folder_of(change.path);
}

Outcome outcome_now(const Change& change, long result, const UndoLog& undo) {
  const std::string folder = folder_of(change);
  return {result, status_of(change.is_of_content() ? change.path : folder),
          identity_of_folder(folder), identity_of_view(), undo.identity()};
}

void sync_all(std::span<const Change> changes) {
  std::set<std::string> paths;
  for (const Change& change : changes) {
    if (change.is_of_content()) paths.insert(change.path);
    if (!change.is_of_content() || change.kind == kCreate) paths.insert(folder_of(change));
    if (change.kind == kRename) paths.insert(image::folder_of(change.text));
  }
  for (const std::string& path : paths) {
    if (const Descriptor file = open_unseen(path))
      checked(::fsync(file.get()), "cannot write " + path);
  }
}

long run_command(const Change& command) {
  const std::array<const char*, 6> words{"sh", "-c", R"(cd "$0" && exec sh -c "$1")",
                                         command.path.c_str(), command.text.c_str()};
  pid_t child = 0;
  const int error = ::posix_spawn(&child, "/bin/sh", nullptr, nullptr,
                                  const_cast<char* const*>(words.data()), environ);
  int status = -error;
  if (error == 0) checked(::waitpid(child, &status, 0), "waitpid");
  return status;
}

[[noreturn]] void refuse_command(const Change& command, std::string_view why) {
  throw UsageError(fmt::format(
      "the program's command `{}` {}, and running it twice may not be safe. If it is, resume with "
      "--accept-changed-inputs",
      command.text, why));
}

}  // namespace

long ChangeMaker::change_content(const Change& change) {
  if (change.path != open_path_ || !open_file_) {
    open_path_ = change.path;
    const int flags = O_WRONLY | O_CLOEXEC | (change.kind == kCreate ? O_CREAT : 0);
    open_file_ = Descriptor(::open(change.path.c_str(), flags, change.number));
    if (!open_file_) return -errno;
  }
  if (change.kind != kCreate) written_.note_here(change.path);
  const int file = open_file_.get();
  if (change.kind == kResize) return or_error(::ftruncate(file, change.number));
  if (change.kind == kSync) return or_error(::fdatasync(file));
  if (change.kind != kAppend) return write_at(open_file_, change.number, change.text);
  // In one piece, since other ranks may append at the same time.
  const iovec text{const_cast<char*>(change.text.data()), change.text.size()};
  const long written = or_error(::pwritev2(file, &text, 1, -1, RWF_APPEND));
  if (std::cmp_less(written, text.iov_len)) return written < 0 ? written : -ENOSPC;
  return ::lseek(file, 0, SEEK_CUR) - written;
}

long ChangeMaker::make_one(const Change& change) {
  undo_.note_before(change);
  const char* const path = change.path.c_str();
  const char* const text = change.text.c_str();
  switch (change.kind) {
    case kCreateNew:
      return Descriptor(::open(path, O_WRONLY | O_CREAT | O_EXCL, change.number)) ? 0 : -errno;
    case kMakeFolder:
      return or_error(::mkdir(path, change.number));
    case kSetMode:
      return or_error(::chmod(path, change.number));
    case kRemove:
      if (!written_.bring(change.path)) return 0;
      return or_error(::unlinkat(AT_FDCWD, path, change.number));
    case kRename:
      return or_error(::rename(path, text));
    case kLink:
      return or_error(::link(text, path));
    case kSymlink:
      return or_error(::symlink(text, path));
    case kCommand:
      return run_command(change);
    default:
      // The program has been told that this succeeded.
      const long result = change_content(change);
      if (result == -ENOENT && change.kind != kCreate) return lost_.insert(change.path), 0;
      errno = -result;
      return checked(result, "cannot write " + change.path);
  }
}

long ChangeMaker::make_in_doubt(const Change& change, const Doubt& doubt) {
  if (change.kind == kCommand) refuse_command(change, "may have been cut short by a fault");
  if (change.kind == kAppend) {
    const FileStatus file = status_of(change.path);
    const std::uint64_t size = std::max(file.size, change.number);
    const std::string tail =
        read_at(open_to_read(change.path), change.number, size - change.number);
    const Landings of_others = doubt();
    std::size_t found = change.text.starts_with(tail) ? 0 : tail.find(change.text);
    while (found != std::string::npos && of_others.contains({file.inode, change.number + found}))
      found = tail.find(change.text, found + change.text.size());
    if (!tail.empty() && found != std::string::npos) {
      make_one({kWrite, change.path, change.number + found, change.text});
      return static_cast<long>(change.number + found);
    }
  }
  // The program has seen that it would not fail in these ways.
  const long result = make_one(change);
  const bool takes_name = change.kind == kRemove || change.kind == kRename;
  if (result != (takes_name ? -ENOENT : -EEXIST)) return result;
  return status_of(change.path, false).exists() == takes_name ? result : 0;
}

void ChangeMaker::note(const Change& change, const Outcome& outcome) {
  written_.note(change, outcome);
  if (outcome.result < 0) return;
  const bool ends_content = change.kind == kRename || change.kind == kRemove;
  if (ends_content && lost_.erase(change.path) > 0 && change.kind == kRename)
    lost_.insert(change.text);
}

Receipt ChangeMaker::make(std::span<const Change> changes, const Doubt& doubt) {
  Receipt receipt{run_};
  for (const Change& change : changes) {
    if (change.builds_on_content() && !written_.bring(change.path)) {
      if (change.kind != kRename) WrittenFiles::refuse_lost(change.path);
      lost_.insert(change.path);
    }
    const long result = doubt ? make_in_doubt(change, doubt) : make_one(change);
    note(change, receipt.outcomes.emplace_back(outcome_now(change, result, undo_)));
    if (change.kind == kAppend)
      receipt.landings.emplace(receipt.outcomes.back().after.inode, result);
  }
  open_file_ = {};
  sync_all(changes);
  require_none_lost();
  return receipt;
}

// A power cut may keep a file's time stamp and lose its bytes, so content counts only within a run
// or a boot. Names are changed at one stroke with their folder's time stamp.
bool ChangeMaker::is_on_this_disk(const Change& change, const Outcome& first,
                                  std::uint64_t run) const {
  if (remade_.contains(change.path)) return false;
  if (written_.sees_disk_of(change.path, first)) return true;
  const Outcome now = outcome_now(change, 0, undo_);
  const bool is_same_run = run == run_;
  const bool is_same_folder = now.folder == first.folder;
  if (is_same_run && is_same_folder) return true;
  return now.after.follows(first.after) &&
         (is_same_run || is_same_folder || !change.is_of_content());
}

void ChangeMaker::make_again(Change change, const Outcome& first) {
  if (change.kind == kCommand) refuse_command(change, "has run on a disk that this host lacks");
  if (change.empties()) lost_.erase(change.path);
  if (change.builds_on_content() && (lost_.contains(change.path) || !written_.bring(change.path))) {
    lost_.insert(change.path);
    return;
  }
  remade_.insert(change.kind == kRename ? change.text : change.path);
  if (change.kind == kAppend) {
    change.kind = kWrite;
    change.number = first.result;
  }
  make_one(change);
}

void ChangeMaker::replay(std::span<const Change> changes, const Receipt& receipt) {
  if (receipt.outcomes.size() != changes.size())
    throw UsageError("the program is not deterministic: a replay writes its files otherwise");
  for (std::size_t number = 0; number < changes.size(); ++number) {
    const Outcome& first = receipt.outcomes[number];
    if (first.result >= 0 && !is_on_this_disk(changes[number], first, receipt.run))
      make_again(changes[number], first);
    note(changes[number], first);
  }
  open_file_ = {};
}

void ChangeMaker::require_none_lost() {
  for (const std::string& path : std::exchange(lost_, {})) {
    if (!status_of(path).exists() || !written_.bring(path)) WrittenFiles::refuse_lost(path);
  }
}

}  // namespace polder::image
