#include "files/results/manifest_update.hpp"

#include <sys/stat.h>

#include <algorithm>

#include "files/results/block_reader.hpp"
#include "os/files/paths.hpp"
#include "os/files/writers.hpp"

namespace polder::results {
namespace {

namespace fs = std::filesystem;
using State = Entry::State;

constexpr Digest kUnknownBytes{0, 1};  // which no copy has. An empty file's digest is all zeros

bool holds(const std::map<std::string, FileStamp>& files, const std::string& name,
           const FileStamp& stamp) {
  const auto known = files.find(name);
  return known != files.end() && stamp.may_have_same_bytes(known->second);
}

// Those change the time of change too, and give a name no other bytes.
bool differs_in_attributes(const FileStamp& one, const FileStamp& other) {
  return std::tie(one.mode, one.owner, one.group, one.links) !=
         std::tie(other.mode, other.owner, other.group, other.links);
}

// The folder may have been restored from a backup.
bool may_be_or_copy(const FileStamp& file, const FileStamp& original) {
  return file.size == original.size && file.modified == original.modified;
}

// Nothing has that name, and no link on its way can have been led elsewhere.
bool is_deleted(const fs::path& path) {
  if (stamp_of_link(path) || (errno != ENOENT && errno != ENOTDIR)) return false;
  std::error_code unreadable;
  for (fs::path way = path.parent_path(); way.has_relative_path(); way = way.parent_path()) {
    if (fs::is_symlink(way, unreadable)) return false;
  }
  return true;
}

}  // namespace

ManifestUpdate::ManifestUpdate(fs::path folder, Manifest& manifest, Batch heard,
                               std::function<Batch()> claims_of_others,
                               std::optional<Handover> before,
                               std::function<ClockLead()> clock_lead)
    : folder_(std::move(folder)),
      manifest_(manifest),
      heard_(std::move(heard)),
      claims_of_others_(std::move(claims_of_others)),
      before_(std::move(before)),
      clock_lead_(std::move(clock_lead)) {
  if (before_) next_.tools = before_->tools;
  next_.tools.add(heard_.custody.tools);
}

void ManifestUpdate::change_state(Entry& entry, State state) {
  entry.state = state;
  entry.serial = manifest_.serial = serial_;
}

bool ManifestUpdate::was_unreadable(std::string_view name) const {
  return std::ranges::any_of(manifest_.unreadable, [&](const auto& one) {
    return one.first.empty() || name == one.first || name.starts_with(one.first + '/');
  });
}

void ManifestUpdate::begin_launch(std::optional<Baseline> baseline) {
  manifest_.serial = serial_;
  next_.tools = heard_.custody.tools;
  if (!baseline) return;
  Baseline& foreign = manifest_.foreign;
  std::erase_if(baseline->files, [&](const auto& file) { return was_unreadable(file.first); });
  std::erase_if(baseline->unreadable, [&](const auto& name) { return was_unreadable(name); });
  for (auto& [name, entry] : manifest_.entries) {
    if (entry.state == State::kRemoved || was_unreadable(name)) continue;
    const auto found = baseline->files.find(name);
    const bool is_there = found != baseline->files.end() &&
                          (found->second.may_have_same_bytes(entry.stamp) ||
                           digest_of_start(folder_ / name, found->second.size) == entry.digest);
    if (is_there && !found->second.may_have_same_bytes(entry.stamp)) entry.stamp = found->second;
    if (is_there) baseline->files.erase(found);
    const State state = is_there ? State::kHeld : State::kLost;
    if (entry.state != state && entry.state != State::kChanged) change_state(entry, state);
  }

  // A stay that is still in the inbox speaks of files that no update has seen. If some have
  // changed unheard, nothing tells whether that was the job.
  const auto is_explained = [&](const auto& file) {
    std::error_code gone;
    return holds(foreign.files, file.first, file.second) ||
           heard_.find(fs::canonical(folder_ / file.first, gone).native());
  };
  const auto is_left_over = [&](const auto& stay) { return stay.second.run == manifest_.run; };
  if (manifest_.run != 0 && std::ranges::any_of(heard_.stays, is_left_over) &&
      !std::ranges::all_of(baseline->files, is_explained)) {
    std::erase_if(heard_.stays, is_left_over);
  }
  for (auto& [name, stamp] : baseline->files) {
    if (holds(foreign.files, name, stamp) && differs_in_attributes(stamp, foreign.files[name]))
      stamp = foreign.files[name];
  }
  if (foreign.taken != FileTime()) baseline->taken = foreign.taken;
  foreign = std::move(*baseline);
}

void ManifestUpdate::note_lapse(const Listing& listing) {
  std::map<std::string_view, const ListedFile*> files;
  for (const ListedFile& file : listing.files) files[file.name] = &file;
  for (auto& [name, entry] : manifest_.entries) {
    if (entry.state != State::kHeld) continue;
    if (const ListedFile* const file = files[name]) {
      if (notice_for(*file) || file->stamp.is_untouched_since(entry.stamp) ||
          digest_of_start(folder_ / name, file->stamp.size) == entry.digest) {
        continue;
      }
      manifest_.foreign.files[name] = file->stamp;
    }
    change_state(entry, State::kLost);
    heard_.stays.clear();  // a tool may have written it, so they no longer vouch for their files
  }
}

// The one use of a time stamp's value. It tells inputs from results behind a link that leads out of
// the folder, where no baseline has looked, and it never overrules a write that was heard.
bool ManifestUpdate::is_older_than_the_job(const FileStamp& stamp) const {
  return stamp.changed < manifest_.foreign.taken;
}

// Not if its name has led to another file, of which the launcher may have a copy.
bool ManifestUpdate::is_input(const ListedFile& file) const {
  const auto& foreign = manifest_.foreign.files;
  return file.is_outside && is_older_than_the_job(file.stamp) && !heard_.find(file.real) &&
         !manifest_.entries.contains(file.name) &&
         (!foreign.contains(file.name) || holds(foreign, file.name, file.stamp));
}

bool ManifestUpdate::is_anothers(const ListedFile& file) {
  if (!others_) others_ = claims_of_others_();
  return others_->find(file.real) != nullptr;
}

const Notice* ManifestUpdate::notice_for(const ListedFile& file) const {
  const Notice* latest = heard_.find(file.real);
  for (const std::string& link : file.links) {
    const Notice* const other = heard_.find(link);
    if (other && (!latest || precedes(latest->place, other->place))) latest = other;
  }
  return latest;
}

void ManifestUpdate::note_unreadable(const std::string& name, const std::string& why) {
  const std::optional<FileStamp> stamp = stamp_of(folder_ / name);
  const bool is_closed_input = stamp && is_older_than_the_job(*stamp) && !was_unreadable(name) &&
                               !lies_within(folder_ / name, folder_);
  if (!is_closed_input && !manifest_.foreign.unreadable.contains(name)) unreadable_[name] = why;
}

// A place holds for what its writer left there. What has changed since, by a tool that is not heard
// or through a file that stayed open, was written at some later place. False then.
bool ManifestUpdate::place(Entry& entry, const ListedFile& file, const Entry* old,
                           const Notice* notice) {
  const bool is_as_entered =
      old && old->digest == entry.digest && file.stamp.may_have_same_bytes(old->stamp);
  // Batches may come late. After old disks were put back, the present run's id is not the highest.
  const bool is_late = notice && old &&
                       (notice->place.run != 0 || (is_as_entered && !old->place.steps.empty())) &&
                       precedes(notice->place, old->place) && old->place.run <= manifest_.run;
  bool is_explained = true;
  if (notice && !is_late) {
    // Several workers may have written it at one place, and the last one's seal may have come
    // first.
    const bool was_explained = is_as_entered && old->is_sealed && !old->place.is_open_ended &&
                               !precedes(old->place, notice->place);
    entry.place = notice->place;
    entry.is_sealed = was_explained || !notice->seals.empty();
    is_explained = was_explained || !entry.is_sealed ||
                   is_sealed_by(file.real, file.stamp, entry.digest, notice->seals);
  } else if (old && (old->digest == entry.digest || is_late || old->place.run == manifest_.run)) {
    entry.place = old->place;
    entry.is_sealed = old->is_sealed;
    is_explained = is_as_entered || !(old->is_sealed || old->place.is_open_ended ||
                                      (!notice && old->place.run != manifest_.run));
  }
  if (is_explained) return true;
  entry.place.is_open_ended = true;
  const bool is_in_same_view =
      unheard_.views.empty() || std::ranges::includes(unheard_.views, entry.place.views);
  // A later view's worker would be heard, so only a tool can have given it that view.
  if (entry.place.run == manifest_.run && !is_in_same_view &&
      (entry.place.steps.empty() || !is_out_of_custody(file))) {
    entry.place = unheard_;
  }
  return false;
}

// A write through another link is heard under that name.
bool ManifestUpdate::is_out_of_custody(const ListedFile& file) {
  if (file.stamp.links > 1 || !ask_for_writer(file.real).has_value()) return false;
  if (next_.tools.ends.empty()) return true;
  if (!lead_) lead_ = clock_lead_();
  if (!next_.tools.may_have_made(file.stamp, lead_->least, lead_->most)) return true;
  next_.open.insert(file.name);  // the tool may still be at it
  return false;
}

// For a file with no notice. One that is on its way ends the doubt in a later update.
bool ManifestUpdate::has_changed_unheard(const ListedFile& file, const Entry& known,
                                         const Digest& digest) {
  if (known.state == State::kRemoved || known.place.steps.empty()) return false;
  if (before_ && before_->doubted.contains(file.name)) return is_out_of_custody(file);
  const bool was_closed =
      before_ && !before_->open.contains(file.name) && !file.stamp.is_untouched_since(known.stamp);
  return digest != known.digest && (was_closed || known.state == State::kChanged) &&
         is_out_of_custody(file);
}

// A host's first update has heard all openings so far.
bool ManifestUpdate::may_only_grow(const ListedFile& file) const {
  if (heard_.custody.was_edited(file)) return false;
  if (!before_) return heard_.custody.speaks_of(file);
  return !before_->open.contains(file.name) || before_->logs.contains(file.name);
}

// None unless the job has only appended since that entry. A rotation is heard too early to rely on,
// and a restart may cut a log.
std::optional<bool> ManifestUpdate::has_kept_its_start(const ListedFile& file, const Entry* old,
                                                       const Notice* notice) {
  if (notice && !heard_.custody.speaks_of(file)) return std::nullopt;  // it may be of any write
  if (!before_ || !old || old->place.steps.empty() || old->digest == kUnknownBytes ||
      !may_only_grow(file) ||
      !(notice || before_->logs.contains(file.name) || before_->cut.contains(file.name))) {
    return std::nullopt;
  }
  const auto cut = before_->cut.find(file.name);
  const bool was_cut = cut != before_->cut.end();
  const FileTime found = was_cut ? cut->second : FileTime::clock::now();
  const Place& now = notice ? notice->place : unheard_;
  const bool is_of_its_view =
      now.run == old->place.run && std::ranges::includes(now.views, old->place.views);
  if (!file.stamp.is_same_file(old->stamp) || !(was_cut || is_of_its_view) ||
      (!next_.tools.ends.empty() && next_.tools.ends.begin()->first < found) ||
      file.stamp.links > 1 || !ask_for_writer(file.real).has_value()) {
    return std::nullopt;
  }
  if (digest_of_start(folder_ / file.name, old->stamp.size) == old->digest) return true;
  next_.cut[file.name] = found;
  return false;
}

// A tool may have moved an old file to that name, which only its time of change shows. Not if the
// name is known to have had this file before.
std::optional<Place> ManifestUpdate::visit_of(const ListedFile& file, const Entry* old,
                                              const Notice* notice) const {
  FileTime changed = file.stamp.changed;
  if (old && file.stamp.may_have_same_bytes(old->stamp)) {
    changed = file.stamp.modified;
  } else if (notice && notice->left && file.stamp.may_have_same_bytes(*notice->left)) {
    changed = notice->left->changed;
  } else if (holds(manifest_.foreign.files, file.name, file.stamp)) {
    changed = manifest_.foreign.files.at(file.name).changed;
  }
  return place_at(heard_.visits, {file.stamp.modified, changed});
}

void ManifestUpdate::enter(const ListedFile& file) {
  const auto found = manifest_.entries.find(file.name);
  Entry* const known = found != manifest_.entries.end() ? &found->second : nullptr;
  const bool was_changed = known && known->state == State::kChanged;
  const bool is_doubted = before_ && before_->doubted.contains(file.name);
  const Entry* const old = was_changed || (known && known->state == State::kHeld) ? known : nullptr;
  const Notice* const notice = notice_for(file);
  const std::optional<Place> visit = visit_of(file, old, notice);
  const bool was_there =
      is_input(file) || (!notice && !old && holds(manifest_.foreign.files, file.name, file.stamp));
  if (was_there && !visit) return;
  // A write through a mapping may leave no trace but the bytes.
  const bool is_unchanged = old && file.stamp.is_untouched_since(old->stamp) &&
                            file.rights == old->rights && !old->may_change_unstamped &&
                            !(heard_.is_last && old->place.run == manifest_.run);
  if (is_unchanged && !notice && !visit && !was_changed && !is_doubted) return;
  if (!notice && (!old || old->place.steps.empty()) && is_anothers(file)) {
    if (old) change_state(found->second, State::kRemoved);  // that job's notice was on its way
    manifest_.foreign.files[file.name] = file.stamp;
    manifest_.serial = serial_;
    return;
  }

  const fs::path path = folder_ / file.name;
  Entry entry{.serial = serial_,
              .place = was_there && visit ? *visit : unheard_,
              .rights = file.rights,
              .stamp = file.stamp};
  entry.may_change_unstamped = !is_at_rest(file.stamp.changed) || !make_stores_stamp(path);
  if (notice && notice->left && !may_be_or_copy(file.stamp, *notice->left) &&
      S_ISREG(notice->left->mode) && !(visit && precedes(notice->place, *visit))) {
    if (old) return;
    entry.state = State::kLost;
    manifest_.foreign.files[file.name] = file.stamp;
  } else if (const std::optional<Digest> digest = digest_of_start(path, file.stamp.size)) {
    entry.digest = *digest;
  } else if (stamp_of(path).value_or(FileStamp()).is_untouched_since(file.stamp)) {
    return note_unreadable(file.name, "cannot read " + path.string());
  } else {
    entry.may_change_unstamped = true;  // it is being written, and is digested as it is sent
  }

  const std::optional<bool> has_grown = has_kept_its_start(file, visit ? nullptr : old, notice);
  if (known && (has_grown == false ||
                (!notice && !visit && has_changed_unheard(file, *known, entry.digest)))) {
    known->place.is_open_ended = true;
    if (is_doubted) known->digest = kUnknownBytes;
    if (!was_changed) change_state(*known, State::kChanged);
    return;
  }
  if (!place(entry, file, old, notice) && notice && !visit &&
      heard_.custody.was_closed_last(file) && is_out_of_custody(file)) {
    // A file that is written in each superstep is ahead of its notices at every look.
    if (was_changed || has_grown == true) {
      next_.doubted.insert(file.name);
    } else {
      entry.state = State::kChanged;
      entry.digest = kUnknownBytes;
    }
  }
  if (visit && (!entry.is_sealed || entry.place.is_open_ended) && precedes(entry.place, *visit))
    entry.place = *visit;
  if (!entry.place.is_open_ended || entry.place.run >= manifest_.run) {
    manifest_.touches.erase(file.name);
  } else if (!old || !file.stamp.may_have_same_bytes(old->stamp)) {
    manifest_.touches[file.name] = unheard_;
  }
  const bool is_same = old && old->digest == entry.digest && old->state == entry.state;
  if (is_same && old->place == entry.place && old->rights == entry.rights) {
    entry.serial = old->serial;
    if (entry.stamp.is_untouched_since(old->stamp) && entry.is_sealed == old->is_sealed &&
        entry.may_change_unstamped == old->may_change_unstamped) {
      return;
    }
  }
  manifest_.entries[file.name] = std::move(entry);
  manifest_.serial = serial_;
}

void ManifestUpdate::enter_stays() {
  unheard_ = {.run = manifest_.run, .is_open_ended = true};
  std::set<Seat> seats;
  const auto note_view = [&](const Stay& stay) {
    if (stay.run != manifest_.run) return;
    ViewNumber& view = unheard_.views[stay.pod];
    view = std::max(view, stay.view);
    seats.insert(stay.seats.begin(), stay.seats.end());
  };
  for (const auto& [machine, stay] : heard_.stays) {
    note_view(stay);
    const auto [known, is_new] = manifest_.stays.try_emplace(machine);
    if (!is_new && known->second.second.edition >= stay.edition) continue;
    known->second = {serial_, stay};
    manifest_.serial = serial_;
  }
  for (const auto& [machine, known] : manifest_.stays) {
    if (!known.second.is_over) note_view(known.second);
  }
  if (seats.size() == 1) unheard_.seat = *seats.begin();
}

void ManifestUpdate::enter(const Listing& listing) {
  enter_stays();
  add_arrivals(manifest_.arrivals, heard_.visits);
  if (!heard_.visits.empty()) manifest_.serial = serial_;
  for (const auto& [name, why] : listing.unreadable) note_unreadable(name, why);
  for (const ListedFile& file : listing.files) enter(file);
  if (manifest_.unreadable != unreadable_) manifest_.serial = serial_;
  manifest_.unreadable = std::move(unreadable_);
}

// A relay is updating in its stead, and its last notices may be lost.
bool ManifestUpdate::has_lost_an_agent() const {
  return heard_.stays.empty() && std::ranges::any_of(manifest_.stays, [&](const auto& one) {
           return one.second.second.run == manifest_.run && !one.second.second.is_over;
         });
}

// A missing result is lost unless its removal was heard, if only later. What an earlier run has
// lost, the present one cannot have removed.
void ManifestUpdate::enter_absence(Entry& entry, const fs::path& path, const Fates& fates,
                                   bool was_open) {
  const Deed* const removal = fates.removal_of(path.native(), {entry.place});
  if (entry.state == State::kLost) {
    if (removal && (entry.place.run == manifest_.run || removal->place.run != manifest_.run))
      change_state(entry, State::kRemoved);
    return;
  }
  const bool was_never_heard = entry.place.steps.empty();
  // Its writer had passed no boundary since, so no save has that write, and a replay repeats it.
  const bool is_taken_back = !entry.is_sealed && has_lost_an_agent();
  if (removal || was_never_heard || is_taken_back || !is_deleted(path))
    return change_state(entry, State::kRemoved);
  change_state(entry, State::kLost);
  if (!entry.is_sealed || entry.place.is_open_ended || was_open)
    entry.digest = kUnknownBytes;  // it may have grown
}

// Each opening is heard, so no other file need be asked. One that is closed by now may have grown
// since it was listed.
Handover ManifestUpdate::hand_over(const Listing& listing) {
  const std::set<std::string> of_tools = std::exchange(next_.open, {});
  for (const ListedFile& file : listing.files) {
    const bool was_open =
        before_ ? before_->open.contains(file.name) : manifest_.entries.contains(file.name);
    if (!was_open && !of_tools.contains(file.name) && !notice_for(file)) continue;
    if (is_open_for_writing(file.real) ||
        !stamp_of(file.real).value_or(FileStamp()).is_untouched_since(file.stamp)) {
      next_.open.insert(file.name);
      if (may_only_grow(file) && !of_tools.contains(file.name)) next_.logs.insert(file.name);
    }
  }
  // This update has listed all that those have left.
  std::erase_if(next_.tools.ends, [&](const auto& run) {
    return run.second != ToolRuns::kNotOver && !heard_.custody.tools.ends.contains(run.first);
  });
  return std::move(next_);
}

// Whether the writer's agent has posted all that it heard before the file was first missed.
bool ManifestUpdate::is_heard_out(const Deed& write, const Fates::Deeds& missed,
                                  const std::string& path) const {
  const auto stay = manifest_.stays.find(write.machine);
  if (stay == manifest_.stays.end()) return false;
  const auto& [serial, known] = stay->second;
  const auto before = missed.find(path);
  return known.is_over ||
         (serial == serial_ && before != missed.end() && before->second.heard == write.heard);
}

void ManifestUpdate::enter_absences(const Listing& listing, const fs::path& top, Fates& fates) {
  const Fates::Deeds missed = fates.writes;
  fates.add(heard_.fates);
  std::set<std::string_view> names;
  for (const ListedFile& file : listing.files) names.insert(file.name);
  for (const auto& [path, write] : std::exchange(fates.writes, {})) {
    const std::string name = fs::path(path).lexically_relative(top);
    if (!lies_in(path, top) || fates.removal_of(path, write)) continue;
    if (names.contains(name)) {
      fates.removals.erase(path);  // of the file before this one
      continue;
    }
    // The kernel adds those words to the path of an open file that has no name.
    if (!is_deleted(path) || path.ends_with(" (deleted)") || is_left_out(top, name)) continue;
    if (is_heard_out(write, missed, path)) {
      change_state(manifest_.entries[name] = {.place = write.place, .digest = kUnknownBytes},
                   State::kLost);
    } else if (write.place.run == manifest_.run) {
      fates.writes[path] = write;
    }
  }
  for (auto& [name, entry] : manifest_.entries) {
    if (entry.state != State::kRemoved && !names.contains(name) && !was_unreadable(name))
      enter_absence(entry, top / name, fates, before_ && before_->open.contains(name));
  }
  fates.forget_old_removals(manifest_.run);
}

}  // namespace polder::results
