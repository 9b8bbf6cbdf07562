#include "files/changes/shared_logs.hpp"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "model/errors.hpp"
#include "model/unprotected.hpp"
#include "os/descriptor.hpp"

namespace polder::changes {
namespace {

namespace fs = std::filesystem;

constexpr const char* kOneRank = ".one";
constexpr const char* kSeveralRanks = ".several";  // or one that has started again
constexpr const char* kHeld = ".held";
constexpr const char* kRenamed = ".renamed";

[[noreturn]] void refuse(const std::string& name, const char* flaw, const char* remedy) {
  throw UsageError(fmt::format(
      "several ranks write the log '{}', and {}. A restart would repeat or lose rows. Give each "
      "rank a log of its own, or {}. {}",
      name, flaw, remedy, offer_to_unprotect(name)));
}

}  // namespace

fs::path SharedLogs::mark(const std::string& name, const char* kind) const {
  return notebook_for_(name).folder_of_overwrites(name, run_.id) += kind;
}

bool SharedLogs::has(const std::string& name, const char* kind) const {
  return fresh_stamp_of(mark(name, kind)).has_value();
}

// Where no mark can be made, no note can either, and then no replay relies on them.
bool SharedLogs::make(const std::string& name, const char* kind) const {
  const fs::path path = mark(name, kind);
  ::mkdir(path.parent_path().parent_path().c_str(), 0700);
  ::mkdir(path.parent_path().c_str(), 0700);
  return Descriptor(::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600)) ||
         errno != EEXIST;
}

void SharedLogs::join(const std::string& name) {
  if (joined_.insert(name).second && !make(name, kOneRank)) make(name, kSeveralRanks);
}

const Notes& SharedLogs::fresh_notes_on(const std::string& name) const {
  notebook_for_(name).refresh();
  return notebook_for_(name).notes_on(name);
}

void SharedLogs::record_if_shared(const std::string& name) {
  if (has_shared_log_ || !has(name, kSeveralRanks) || !checked_for_others_.insert(name).second)
    return;
  has_shared_log_ = std::ranges::any_of(
      fresh_notes_on(name), [&](const auto& one) { return one.first.rank != worker_.rank; });
  if (has_shared_log_) record_fact_(kHasSharedLogsEntry);
}

bool SharedLogs::is_begun_anew(const std::string& name) const {
  const auto precedes_or_is_own = [&](Rank one, const Moment& then, Rank other, const Moment& now) {
    return one == other ? then.stretch <= now.stretch : precedes(run_.shape, one, then, other, now);
  };
  Notes notes = fresh_notes_on(name);
  std::erase_if(notes, [&](const auto& one) { return one.first.run != run_.id; });
  for (const auto& [renamer, rename] : notes) {
    if (rename.renamed_to.empty() || !rename.replaced ||
        !precedes_or_is_own(renamer.rank, *rename.replaced, worker_.rank, worker_.now))
      continue;
    // A replay of the stretch that has renamed it may not have come so far.
    if (renamer.rank == worker_.rank && rename.replaced->stretch == worker_.now.stretch &&
        !renamed_.contains(name))
      continue;
    for (const auto& [appender, note] : notes) {
      const bool has_added = note.has_appended || note.last_append.number != 0;
      if (has_added && (appender != renamer || renamer.rank != worker_.rank) &&
          precedes_or_is_own(appender.rank, note.first, renamer.rank, *rename.replaced))
        return true;
    }
  }
  return false;
}

// Others may hand a log over to one rank for good. A way back leaves no note, so the holder's may
// be an earlier run's.
bool SharedLogs::is_held_beside_another(const std::string& name) const {
  const Notes& notes = fresh_notes_on(name);
  for (const auto& [holder, held] : notes) {
    if (held.holder != Holder::kWorker) continue;
    for (const auto& [other, note] : notes) {
      if (other.run == run_.id && other.rank != holder.rank && note.has_appended &&
          (note.holder == Holder::kWorker ||
           !precedes(run_.shape, other.rank, note.last, holder.rank, held.first)))
        return true;
    }
  }
  return false;
}

void SharedLogs::note_append(const std::string& name) {
  if (const auto stamp = stamp_of(name); stamp && !stamp->is_file()) return;
  if (!run_.job_facts.has_logs) record_fact_(kHasLogsEntry);
  if (!run_.is_protected) return;
  join(name);
  const bool is_news = appended_.insert(name).second || renamed_.contains(name);
  if (is_news && !worker_.is_on_way_back && has(name, kRenamed) && has(name, kSeveralRanks) &&
      is_begun_anew(name))
    refuse(name, "it is begun anew after a rename", "give each part a new name from its start");
}

void SharedLogs::note_rename(const std::string& name) {
  if (worker_.is_on_way_back || !has(name, kOneRank)) return;
  join(name);
  make(name, kRenamed);
  renamed_.insert(name);
}

void SharedLogs::end_stretch(const std::function<bool(const std::string& name)>& is_held) {
  for (const std::string& name : std::exchange(appended_, {})) {
    record_if_shared(name);
    if (is_held(name)) make(name, kHeld);
    if (has(name, kHeld) && has(name, kSeveralRanks) && is_held_beside_another(name))
      refuse(name, "one holds it open across a boundary", "close it before each boundary");
  }
}

}  // namespace polder::changes
