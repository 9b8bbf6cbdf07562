#include "image/files/change_maker.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/uio.h>

#include "image/files/command.hpp"
#include "image/files/doubt.hpp"
#include "os/ipc/write_notice.hpp"
#include "polder/error.hpp"

namespace polder::image {
namespace {

using enum Change::Kind;

std::string folder_of(const Change& change) {
  return change.kind == kCommand ? change.path : image::folder_of(change.path);
}

void sync_all(std::span<const Change> changes) {
  std::set<const FileNode*> files;
  std::set<std::string> paths;
  for (const Change& change : changes) {
    if (change.has_descriptor()) {
      files.insert(change.file);
    } else if (change.is_of_content()) {
      paths.insert(change.path);
    }
    if (!change.is_of_content() || change.kind == kCreate) paths.insert(folder_of(change));
    if (change.kind == kRename) paths.insert(image::folder_of(change.text));
  }
  for (const FileNode* file : files)
    checked(::fsync(file->real.get()), "cannot write " + file->path);
  for (const std::string& path : paths) sync_path(path);
}

[[noreturn]] void refuse_command(const Change& command, std::string_view why) {
  throw UsageError(fmt::format(
      "the program's command `{}` {}, and running it twice may not be safe. If it is, resume with "
      "--accept-changed-inputs",
      command.text, why));
}

}  // namespace

void refuse_other_changes() {
  throw UsageError("the program is not deterministic: a replay writes its files otherwise");
}

// By name if that leads to the file, so that the agent hears of the write.
Descriptor ChangeMaker::open_for(const Change& change) {
  if (change.has_descriptor()) {
    Descriptor named =
        open_to_write(change.present_name.empty() ? change.path : change.present_name);
    if (is_at(*change.file, path_of(named))) return named;
    return Descriptor(::fcntl(change.file->real.get(), F_DUPFD_CLOEXEC, 0));
  }
  Descriptor file;
  if (change.kind == kCreate) {
    const mode_t mask = ::umask(change.mask);
    file = Descriptor(::open(change.path.c_str(), O_WRONLY | O_CLOEXEC | O_CREAT, change.number));
    ::umask(mask);
    if (!file && (errno != EACCES || !stat_unseen(change.path))) return file;
  }
  if (!file) file = open_to_write(change.path);
  if (file && change.file != nullptr && change.file->users > 0)
    nodes_.attach(*change.file, path_of(file));
  return file;
}

long ChangeMaker::change_content(const Change& change) {
  if (change.path != open_path_ || !open_file_) {
    open_path_ = change.path;
    open_file_ = open_for(change);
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
      return or_error(::linkat(AT_FDCWD, text, AT_FDCWD, path, change.number));
    case kSymlink:
      return or_error(::symlink(text, path));
    case kCommand:
      if (!books_.are_kept()) return run_command(change);
      if (const std::optional<long> status = run_command(change, ticket(), books_.worker()))
        return *status;
      refuse_command(change, "may have been cut short by a fault");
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
      Change write = change;
      write.kind = kWrite;
      write.number = *landing;
      make_one(write);
      return static_cast<long>(*landing);
    }
  }
  // The program has seen that it would not fail in these ways.
  const long result = make_one(change);
  const bool takes_name = change.kind == kRemove || change.kind == kRename;
  if (result != (takes_name ? -ENOENT : -EEXIST)) return result;
  const bool is_done = status_of(change.path, false).exists() != takes_name;
  return is_done && !batch.is_won_by_another(change) ? 0 : result;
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
  if (change.kind == kRemove) return written_.bring(change.path, false);
  if (change.kind == kRename) written_.bring_to_rename(change.path, change.text);
  if (!change.builds_on_content()) return true;
  if (!lost_.contains(change.path) &&
      (change.has_descriptor() ? nodes_.bring(*change.file)
                               : written_.bring(change.path, change.is_of_content())))
    return true;
  lost_.insert(change.path);
  return false;
}

void ChangeMaker::end(Batch& batch, std::span<const Change> made, const Receipt& receipt) {
  open_file_ = {};
  batch.note_changes_made();
  sync_all(made);
  if (!made.empty() && made.front().kind == kCommand && books_.are_kept()) {
    for (const auto& [identity, book] : books_.reachable()) {
      if (book != books_.home()) ::syncfs(open_unseen(book->folder()).get());
    }
  }
  batch.end(receipt);
}

void ChangeMaker::find_names(std::span<Change> changes) {
  std::map<const FileNode*, std::string> names;
  for (Change& change : changes) {
    FileNode* const file = change.file;
    if (file == nullptr) continue;
    const auto [name, is_first] = names.try_emplace(file);
    const auto needs_descriptor = [&] {
      return file->real || file->users > 0 || !is_at(*file, file->path);
    };
    if (is_first && needs_descriptor() && nodes_.find_again(*file))
      name->second = nodes_.present_name(*file);
    if (is_first && !file->real) nodes_.require_own_name(*file);
    change.present_name = name->second;
  }
}

std::string ChangeMaker::ticket() {
  return books_.open(books_.real_path_of({kCommand})).book->file(name_of_ticket(books_.author()));
}

std::set<std::string> ChangeMaker::names_made_by(const Change& change) {
  if (change.kind == kCommand && books_.are_kept()) return names_on_ticket(ticket());
  if (change.kind == kLink || change.kind == kSymlink) return {real_path(change.path, false)};
  return {};
}

// `--collect` takes all that a rollback or a resume goes back over to be written again.
void ChangeMaker::tell_again(const Change& change) {
  if (change.kind == kCommand) return tell_of_files_on(ticket());
  std::set<std::string> names = names_made_by(change);
  if (change.kind == kRename) names.insert(change.text);
  if (change.is_of_content() || change.kind == kCreateNew) names.insert(change.path);
  for (const std::string& name : names) write_notice::tell_of_name(AT_FDCWD, name.c_str());
}

Receipt ChangeMaker::make(std::span<Change> changes, bool is_replaying) {
  find_names(changes);
  std::vector<std::string> lacking;
  if (changes.front().kind == kCommand) lacking = written_.bring_all();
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
      if (outcome.result >= 0) tell_again(change);
    } else if (change.kind == kCommand && is_replaying &&
               ((batch.was_begun(change) && !stat_unseen(ticket())) ||
                change.number != outcome.stamp.notebook)) {
      refuse_command(change, "may have been cut short by a fault");
    } else if (bring_for(change)) {
      if (change.kind == kCommand && books_.are_kept()) {
        if (!stat_unseen(ticket())) written_.require_none_needed(change, lacking);
        create_unseen(ticket());
      }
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
    batch.die_if_replaced();
    if (change.kind == kRemove) nodes_.pin_if_open(change.path);
    if (change.kind == kRename) nodes_.pin_if_open(change.text);
    if (change.kind == kResize) starts.erase(change.path);
    const bool appends = change.kind == kAppend;
    const auto start = appends ? starts.try_emplace(change.path, change.number).first->second : 0;
    outcome.result =
        batch.was_begun(change) ? make_in_doubt(change, start, batch) : make_one(change);
    if (batch.was_begun(change)) tell_again(change);
    outcome.after.changed_ns = time_of_day_ns();
    if (change.is_of_content()) {
      outcome.after = status_unseen(path_of(open_file_));
      outcome.after.inode = identity_of(path_of(open_file_));
    }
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
  if (receipt.size() != changes.size()) refuse_other_changes();
  std::vector<Change> missing;
  std::map<std::string, bool> is_here;  // by path
  for (std::size_t number = 0; number < changes.size(); ++number) {
    const Change& change = changes[number];
    const Outcome& first = receipt[number];
    if (first.result < 0) continue;
    const auto [known, is_first] = is_here.try_emplace(change.path);
    if (is_first) known->second = books_.has_had(books_.real_path_of(change), first.stamp);
    if (known->second && is_first) tell_again(change);
    if (known->second) continue;
    if (change.kind == kCommand) refuse_command(change, "has run on a disk that this host lacks");
    Change& again = missing.emplace_back(change);
    again.file = nullptr;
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
