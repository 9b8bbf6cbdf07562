#include "image/files/change_maker.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <spawn.h>
#include <sys/uio.h>
#include <sys/wait.h>

#include <array>

#include "image/files/doubt.hpp"
#include "polder/error.hpp"

namespace polder::image {
namespace {

using enum Change::Kind;

std::string folder_of(const Change& change) {
  return change.kind == kCommand ? change.path : image::folder_of(change.path);
}

void sync_all(std::span<const Change> changes) {
  std::set<std::string> paths;
  for (const Change& change : changes) {
    if (change.is_of_content()) paths.insert(change.path);
    if (!change.is_of_content() || change.kind == kCreate) paths.insert(folder_of(change));
    if (change.kind == kRename) paths.insert(image::folder_of(change.text));
  }
  for (const std::string& path : paths) sync_path(path);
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
  if (change.kind == kSync) return 0;  // the batch ends with one
  if (change.kind != kAppend) return write_at(open_file_, change.number, change.text);
  // In one piece, since other ranks may append at the same time.
  const iovec text{const_cast<char*>(change.text.data()), change.text.size()};
  const long written = or_error(::pwritev2(file, &text, 1, -1, RWF_APPEND));
  if (std::cmp_less(written, text.iov_len)) return written < 0 ? written : -ENOSPC;
  return ::lseek(file, 0, SEEK_CUR) - written;
}

long ChangeMaker::make_one(const Change& change) {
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

long ChangeMaker::make_in_doubt(const Change& change, std::uint64_t start, const Batch& batch) {
  if (change.kind == kAppend) {
    const auto landing = find_landing(change, start, [&] { return batch.appends_beside(change); });
    if (landing) {
      make_one({kWrite, change.path, *landing, change.text});
      return static_cast<long>(*landing);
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

// Has this disk get what the change builds on. False if the change cannot be made here.
bool ChangeMaker::bring_for(const Change& change) {
  if (change.empties()) {
    lost_.erase(change.path);
    written_.note_here(change.path);
  }
  if (change.kind == kRemove) return written_.bring(change.path);
  if (change.kind == kRename) written_.bring_to_rename(change.path, change.text);
  if (!change.builds_on_content() || (!lost_.contains(change.path) && written_.bring(change.path)))
    return true;
  lost_.insert(change.path);
  return false;
}

void ChangeMaker::end(Batch& batch, std::span<const Change> made, const Receipt& receipt) {
  open_file_ = {};
  batch.note_changes_made();
  sync_all(made);
  batch.end(receipt);
}

Receipt ChangeMaker::make(std::span<const Change> changes, bool is_replaying) {
  Batch batch(books_, undo_, changes);
  batch.require_no_later_batch(is_replaying);
  Receipt receipt(changes.size());
  std::vector<Change> due;
  std::vector<Outcome*> outcomes;
  std::map<std::string, std::uint64_t> starts;  // no append to a file lands before this
  for (std::size_t number = 0; number < changes.size(); ++number) {
    const Change& change = changes[number];
    Outcome& outcome = receipt[number] = {.stamp = batch.stamp_of(change)};
    if (const Receipt* const earlier = batch.earlier_receipt(change)) {
      outcome = earlier->at(number);
    } else if (change.kind == kCommand && is_replaying &&
               (batch.was_begun(change) || change.number != outcome.stamp.notebook)) {
      refuse_command(change, "may have been cut short by a fault");
    } else if (bring_for(change)) {
      due.push_back(change);
      outcomes.push_back(&outcome);
    } else if (change.kind != kRemove) {
      written_.refuse_lost(change.path);
    }
  }
  if (is_replaying) batch.doubt_given_files();
  batch.begin(due);
  for (std::size_t number = 0; number < due.size(); ++number) {
    const Change& change = due[number];
    Outcome& outcome = *outcomes[number];
    if (change.kind == kResize) starts.erase(change.path);
    const bool appends = change.kind == kAppend;
    const auto start = appends ? starts.try_emplace(change.path, change.number).first->second : 0;
    outcome.result =
        batch.was_begun(change) ? make_in_doubt(change, start, batch) : make_one(change);
    if (change.is_of_content()) outcome.after = status_of(change.path);
    if (appends) batch.note_landing(change, outcome.result);
  }
  end(batch, due, receipt);
  for (std::size_t number = 0; number < changes.size(); ++number)
    note(changes[number], receipt[number]);
  require_none_lost();
  return receipt;
}

void ChangeMaker::make_again(std::span<const Change> changes, const Receipt& receipt) {
  Batch batch(books_, undo_, changes);
  std::vector<Change> due;
  std::ranges::copy_if(changes, std::back_inserter(due),
                       std::bind_front(&ChangeMaker::bring_for, this));
  batch.begin(due);
  for (const Change& change : due) make_one(change);
  for (const Change& change : changes) {
    const Place& place = batch.place_of(change.path);
    place.book->set_has(place.path, books_.author().now(), !lost_.contains(change.path));
  }
  end(batch, due, receipt);
}

void ChangeMaker::replay(std::span<const Change> changes, const Receipt& receipt) {
  if (receipt.size() != changes.size())
    throw UsageError("the program is not deterministic: a replay writes its files otherwise");
  std::vector<Change> missing;
  std::map<std::string, bool> is_here;  // by path
  for (std::size_t number = 0; number < changes.size(); ++number) {
    const Change& change = changes[number];
    const Outcome& first = receipt[number];
    if (first.result < 0) continue;
    const auto [known, is_first] = is_here.try_emplace(change.path);
    if (is_first) known->second = books_.has_had(books_.real_path_of(change), first.stamp);
    if (known->second) continue;
    if (change.kind == kCommand) refuse_command(change, "has run on a disk that this host lacks");
    Change& again = missing.emplace_back(change);
    if (change.kind != kAppend) continue;
    // The file has lines from others, which this rank cannot bring.
    if (is_first && !written_.has(change.path) && status_of(change.path).size < change.number)
      lost_.insert(change.path);
    again.kind = kWrite;
    again.number = first.result;
  }
  if (!missing.empty()) make_again(missing, receipt);
  for (std::size_t number = 0; number < changes.size(); ++number)
    note(changes[number], receipt[number]);
}

void ChangeMaker::require_none_lost() {
  for (const std::string& path : std::exchange(lost_, {})) {
    if (!status_of(path).exists() || !written_.bring(path)) written_.refuse_lost(path);
  }
}

}  // namespace polder::image
