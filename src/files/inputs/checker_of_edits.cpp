// The checker's part for inputs that workers read from the file itself. An edit fails the job. A
// new time stamp on the same bytes may hide one that was undone, so the job goes back to its save.
// More such stamps may follow, so it then reads a private copy. See journal/foreign-changes.md.
#include "files/inputs/checker.hpp"
#include "files/inputs/files/folder_digests.hpp"
#include "files/inputs/files/listings.hpp"

namespace polder::inputs {
namespace {

using Kind = Record::Kind;

// Followed by an input, and counts as written once a run has gone back for it.
const std::string kRestampOf = "a new time stamp in ";

InDoubt restamped(const std::string& name) {
  return {name, name + " has a new time stamp, so workers may have read an edit that was undone"};
}

}  // namespace

std::string Checker::input_of(const std::string& file) const {
  return is_named(file) ? file : folder_of(ledger_, file).value_or(file);
}

bool Checker::was_in_doubt(const std::string& file) const {
  return is_written(kRestampOf + input_of(file));
}

void Checker::note_doubt(const InDoubt& doubt) {
  if (stamp_of(doubt.name)) note_flag(kRestampOf + input_of(doubt.name));
}

// A copy would not show what the job writes to a file that it has opened for that too.
Answer Checker::read_held(const std::string& name, const std::string& file, std::uint64_t digest) {
  if (was_in_doubt(name) && !is_updated(name)) {
    if (std::optional<std::string> copy = copies_.path_for(file, digest)) return {std::move(*copy)};
  }
  read_directly_.insert(name);
  return {};
}

Answer Checker::read_in_parts(const std::string& input, const std::string& file) {
  const std::optional<FileStamp> stamp = stamp_of(file);
  if (!stamp || !stamp->is_file()) return {};
  if (was_in_doubt(file) && copies_.has_room_for(stamp->size)) {
    const std::optional<std::uint64_t> digest = contents_.digest_of(file);
    const bool is_sound = digest && Listings(ledger_, input, contents_).hold(file);
    if (std::optional<std::string> copy =
            is_sound ? copies_.path_for(file, *digest) : std::nullopt) {
      stamps_of_parts_.erase(file);
      return {std::move(*copy)};
    }
  }
  FileStamp& known = stamps_of_parts_.try_emplace(file, *stamp).first->second;
  if (!known.is_same_file_here(*stamp)) known = *stamp;
  return {};
}

// Before the job takes a worker's word for parts that are new to it.
void Checker::check_stamps_of_parts(const std::string& input) {
  for (auto at = stamps_of_parts_.lower_bound(input);
       at != stamps_of_parts_.end() && at->first.starts_with(input); ++at) {
    auto& [file, then] = *at;
    if (file != input && file[input.size()] != '/') continue;
    const std::optional<FileStamp> now = stamp_of(file);
    if (now && now->is_same_file_here(then) &&
        may_have_been_written(file, std::exchange(then, *now), *now))
      throw restamped(file);
  }
}

void Checker::judge(const std::string& name, HeldFiles::Finding finding) const {
  if (finding == HeldFiles::Finding::kEdited) refuse(name);
  if ((!read_directly_.contains(name) && !has_unheard_reader_) || is_lent(name)) return;
  if (finding == HeldFiles::Finding::kRestamped) throw restamped(name);
  throw InDoubt(
      name, name + " is gone before its last check, and `ulimit -n` was too low to keep it open");
}

void Checker::check_files(Check check) {
  const std::vector<std::string> closed = closed_files();
  held_.check(check, std::bind_front(&Checker::judge, this));
  for (const std::string& name : closed) held_.forget(name);
  if (check == Check::kFull) {
    if (const std::optional<std::string> name = contents_.blocks().find_stored_into())
      refuse(*name);
  }
  check_by_name();
}

// Whoever lacks the preloaded library gets no copy, and opens what has the name at the time.
void Checker::check_by_name() {
  for (const std::string& name : unwatched_) {
    if (!is_written(name) && digest_by_name(name, contents_) != find(name)->digest) refuse(name);
  }
  if (!has_unheard_reader_) return;
  for (const auto& [name, record] : ledger_) {
    if (record.written) continue;
    if (record.kind == Kind::kLargeFolder) {
      const Listings listings(ledger_, name, contents_);
      for (const auto& [file, stamp] : files_of(name)) {
        if (!is_written(file) && listings.include(file) && !listings.hold(file)) refuse(file);
      }
    } else if (record.copied || (record.kind == Kind::kData && is_named(name))) {
      const std::optional<std::uint64_t> digest = contents_.digest_of(name);
      if (digest ? digest != record.digest : record.first.host == this_host()) refuse(name);
    }
  }
}

}  // namespace polder::inputs
