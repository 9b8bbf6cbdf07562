#include "cli/remote/file_ledger.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <random>

#include "agent/disk/lock.hpp"
#include "model/codec.hpp"
#include "os/files/files.hpp"

namespace polder::remote {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

constexpr const char* kOwnFile = "own";
constexpr const char* kForeignFile = "foreign";
constexpr Duration kClockTick = 10ms;  // of the clock that stamps files

// When the name came to have these bytes, which was after `listed`. A file that is moved or copied
// may keep an older `modified`, and a chmod makes `changed` later than the bytes.
FileTime time_of_writing(const ListedFile& file, FileTime listed) {
  const FileStamp& stamp = file.stamp;
  const bool was_written_in_place = std::max(listed, stamp.born) < stamp.modified + kClockTick &&
                                    file.folder_modified + kClockTick < stamp.changed;
  const FileTime own =
      was_written_in_place ? std::min(stamp.modified, stamp.changed) : stamp.changed;
  return std::max({own, file.linked, listed - kClockTick});
}

// `cp -p` over an earlier copy of the same file changes as little as a needless chmod does. But it
// sets the times of a file that may be younger than they are.
bool may_be_copied_again(const FileStamp& now, const FileStamp& before) {
  const auto attributes = [](const FileStamp& stamp) {
    return std::tie(stamp.mode, stamp.owner, stamp.group, stamp.links);
  };
  return now.changed != before.changed && attributes(now) == attributes(before) &&
         (now.accessed != before.accessed || now.modified < now.born);
}

template <class Part>
void load_if_changed(const fs::path& path, FileStamp& known, Part& part) {
  const std::optional<FileStamp> stamp = stamp_of(path);
  if (!stamp || stamp->is_untouched_since(known)) return;
  known = *stamp;
  try {
    part = decode<Part>(read_file(path));
  } catch (const std::runtime_error&) {
    return;  // as if it were missing
  }
}

void store_news(const fs::path& path, FileStamp& known, const auto& part, bool& has_news) {
  if (!has_news) return;
  write_durably(path, encode(part).header);
  known = stamp_of(path).value_or(FileStamp());
  has_news = false;
}

}  // namespace

FileLedger::FileLedger(const Order& order)
    : order_(order), directory_(collecting_folder(order) / key_of_folder(order.collect)) {}

void FileLedger::load() {
  load_if_changed(directory_ / kOwnFile, own_file_, own_);
  load_if_changed(directory_ / kForeignFile, foreign_file_, foreign_);
}

void FileLedger::store() {
  store_news(directory_ / kForeignFile, foreign_file_, foreign_, foreign_has_news_);
  store_news(directory_ / kOwnFile, own_file_, own_, own_has_news_);
}

// If the disk refuses, files are at worst sent twice.
void FileLedger::update(const std::function<void()>& change) {
  std::optional<DirectoryLock> lock;
  try {
    lock = await_lock(directory_);
  } catch (const std::runtime_error&) {
    return change();
  }
  load();
  change();
  try {
    store();
  } catch (const std::system_error&) {
    return;
  }
}

// Polder's own writers give such names to what is not finished.
Listing FileLedger::list() const {
  return list_files(order_.collect, {.avoided = order_.scratch,
                                     .hidden_prefixes = {".draft-", ".polder-"},
                                     .mark_prefix = order_.marker,
                                     .skip_prefix = ".polder-skip-"});
}

// The ledger may lie on a disk that has outlived the folder's. No agent outlives such a loss.
void FileLedger::check_for_loss(bool is_agent_running) {
  if (std::exchange(has_checked_for_loss_, true)) return;
  if (!own_.id.empty() && (is_agent_running || own_.at_work.empty() || stamp_of(order_.collect)))
    return;
  own_.id = fmt::format("{:08x}{:08x}", std::random_device()(), std::random_device()());
  own_has_news_ = true;
}

std::string FileLedger::open() {
  if (!order_.former_directories.empty()) {
    const DirectoryLock lock = await_lock(collecting_folder(order_).parent_path());
    inherit_collecting_folder(order_);
  }
  const DirectoryLock lock = await_lock(directory_);
  load();
  check_for_loss(false);
  fs::create_directories(order_.collect);
  if (own_.run != order_.run) begin_run();
  own_.at_work.insert(order_.name);
  own_has_news_ = true;
  store();
  return own_.id;
}

void FileLedger::begin_run() {
  // Either the last run was cut short here, or it went by without this ledger.
  const bool was_cut_short = !own_.at_work.empty();
  std::optional<Stay> missed = read_stay(order_);
  if (was_cut_short || (missed && missed->until < own_.listed)) missed.reset();
  if (missed) learn_job(missed->job);
  const FileTime ended =
      std::max(end_of_work(order_, missed ? missed->since : own_.run_began), own_.listed);
  const FileTime arrived = arrival();
  const auto is_own = [&](const ListedFile& file) {
    const auto known = own_.files.find(file.name);
    if (known != own_.files.end() &&
        (known->second.is_due() || file.stamp.may_have_same_bytes(known->second.stamp))) {
      return true;
    }
    const FileTime changed = std::max(file.stamp.changed, file.linked);
    const bool is_from_the_stay =
        missed ? missed->since <= changed && changed <= missed->until : was_cut_short;
    const FileTime written = std::max({file.stamp.modified, file.stamp.born, file.linked});
    return is_from_the_stay && std::min(changed, written) <= ended && !stays_foreign(file) &&
           !is_closed_input(file, missed ? missed->since : arrived);
  };

  const FileTime began = FileTime::clock::now();
  const Listing listing = list();
  Foreign foreign;
  for (const ListedFile& file : listing.files) {
    if (is_own(file)) {
      note_own(file);
    } else {
      own_.files.erase(file.name);
      foreign.files.emplace(file.name, file.stamp);
    }
  }
  own_.unreadable.clear();
  for (const auto& [name, why] : listing.unreadable) {
    if (name.empty()) continue;  // the whole folder
    const bool may_be_own = (was_cut_short || missed) && !foreign_.unreadable.contains(name);
    (may_be_own ? own_.unreadable : foreign.unreadable).insert(name);
  }
  foreign_ = std::move(foreign);
  foreign_has_news_ = true;
  // If the last run never told its job, what that one wrote may be this one's.
  for (auto& [name, version] : own_.files) version.is_inherited |= !own_.awaits_job;
  own_.awaits_job = true;
  own_.run = order_.run;
  own_.run_began = own_.listed = began;
  own_.at_work.clear();
}

void FileLedger::learn_job(JobId job) {
  if (own_.job == job && !own_.awaits_job) return;
  const bool is_new = own_.job && own_.job != job;
  for (auto entry = own_.files.begin(); entry != own_.files.end();) {
    if (!is_new || (!entry->second.is_inherited && own_.awaits_job)) {
      entry++->second.is_inherited = false;
      continue;
    }
    foreign_.files[entry->first] = entry->second.stamp;
    entry = own_.files.erase(entry);
  }
  if (is_new) foreign_.unreadable.merge(own_.unreadable);
  foreign_has_news_ |= is_new;
  own_.job = job;
  own_.awaits_job = false;
  own_has_news_ = true;
}

bool FileLedger::stays_foreign(const ListedFile& file) const {
  const auto old = foreign_.files.find(file.name);
  return old != foreign_.files.end() && !own_.files.contains(file.name) &&
         file.linked <= own_.run_began && file.stamp.may_have_same_bytes(old->second) &&
         !may_be_copied_again(file.stamp, old->second);
}

FileTime FileLedger::arrival() const {
  const std::optional<Stay> stay = read_stay(order_);
  return stay && stay->job == own_.job ? std::min(stay->since, own_.run_began) : own_.run_began;
}

// One that can be read is sent, since the job may have written it from another host.
bool FileLedger::is_closed_input(const ListedFile& file, FileTime arrived) const {
  return file.is_outside && file.stamp.changed + tick_of(file.stamp.changed) < arrived &&
         !own_.files.contains(file.name) &&
         ::faccessat(AT_FDCWD, (fs::path(order_.collect) / file.name).c_str(), R_OK, AT_EACCESS) !=
             0;
}

// Of what cannot be read: it lies outside, behind a link, and was so before the job came.
bool FileLedger::is_closed_input(const std::string& name) const {
  const fs::path path = fs::path(order_.collect) / name;
  const std::optional<FileStamp> stamp = stamp_of(path);
  return stamp && stamp->changed + kClockTick < own_.run_began && !own_.unreadable.contains(name) &&
         !lies_within(path, order_.collect);
}

const FileVersion& FileLedger::note_own(const ListedFile& file) {
  const auto [entry, is_new] = own_.files.try_emplace(file.name);
  FileVersion& version = entry->second;
  const FileStamp old = std::exchange(version.stamp, file.stamp);
  const bool is_touched = is_new || !file.stamp.is_untouched_since(old);
  own_has_news_ |= std::exchange(version.rights, file.rights) != file.rights || is_touched;
  if (!is_new && file.stamp.may_have_same_bytes(old)) {
    version.is_touched |= is_touched;
    return version;
  }
  // An old file that was perhaps only touched must lose to all that this run has written.
  const auto foreign = foreign_.files.find(file.name);
  const bool is_old =
      is_new && foreign != foreign_.files.end() && file.stamp.may_have_same_bytes(foreign->second);
  const FileTime written =
      is_old ? std::max(own_.run_began, file.linked) : time_of_writing(file, own_.listed);
  version = {.stamp = file.stamp,
             .rights = file.rights,
             .written = std::max(written, version.written + 1ns),
             .is_growing = !is_new && file.stamp.is_same_file(old) && file.stamp.size > old.size};
  return version;
}

FileLedger::Survey FileLedger::survey(std::optional<JobId> job, bool is_last, bool wants_all) {
  Survey survey;
  update([&] {
    check_for_loss(!is_last);
    // The relay of an earlier run may not know yet that its connection has died.
    const bool is_current = own_.run == order_.run || own_.run.empty();
    survey.is_of_the_job = job && is_current;
    if (job && is_current) learn_job(*job);
    const FileTime began = FileTime::clock::now();
    const Listing listing = list();
    for (const auto& [name, why] : listing.unreadable) {
      if (is_closed_input(name)) foreign_has_news_ |= foreign_.unreadable.insert(name).second;
      if (!foreign_.unreadable.contains(name)) survey.failure = why;
    }
    const FileTime arrived = arrival();
    for (const ListedFile& file : listing.files) {
      if (stays_foreign(file) || is_closed_input(file, arrived)) continue;
      const FileVersion& version = note_own(file);
      if (is_last || wants_all || version.is_due() || version.is_touched)
        survey.files.emplace_back(file.name, version);
    }
    if (!survey.failure.empty()) return;
    own_.listed = began;
    if (is_last && is_current) own_.at_work.erase(order_.name);
    own_has_news_ |= is_last;
    survey.is_final = is_last && own_.at_work.empty();
  });
  // So that a mark of completeness follows the files that it speaks of.
  std::ranges::sort(survey.files, {}, [](const auto& file) {
    return std::pair(file.second.written, file.second.stamp.changed);
  });
  return survey;
}

void FileLedger::note_copies(const FileVersions& copied) {
  if (copied.empty()) return;
  update([&] {
    for (const auto& [name, version] : copied) {
      const auto known = own_.files.find(name);
      if (known == own_.files.end() || !known->second.stamp.is_untouched_since(version.stamp) ||
          known->second.written > version.written) {
        continue;
      }
      known->second.written = version.written;
      known->second.copy = version.copy;
      known->second.is_touched = version.is_touched;
      own_has_news_ = true;
    }
  });
}

}  // namespace polder::remote
