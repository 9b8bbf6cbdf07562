#include "agent/disk/archive.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <random>
#include <ranges>
#include <utility>

#include "agent/disk/stored_form.hpp"
#include "os/files/files.hpp"
#include "os/files/frame_file.hpp"
#include "protocol/lifecycle/ownership.hpp"

namespace polder {
namespace {

namespace fs = std::filesystem;

// A machine that was given up for lost may still be writing, so each draft has its own name.
fs::path draft_of(const fs::path& path) {
  return fmt::format("{}.draft-{:08x}", path.string(), std::random_device()());
}

// So a root that has stalled before its rename cannot put its old record over a later one.
void remove_drafts_of_record(const fs::path& directory) {
  for (const fs::path& path : list_directory(directory)) {
    if (path.stem() == kRecordFile && path.extension().native().starts_with(".draft-"))
      fs::remove(path);
  }
}

// Why the run that keeps `own` must leave alone an archive whose record is `found`. Of two resumes
// that have not seen each other, the first to write has won.
std::optional<std::string> find_rival(const fs::path& directory, const DiskRecord& found,
                                      const DiskRecord& own, bool has_written) {
  if (found.run == own.run && found.job == own.job) return std::nullopt;
  if (found.job != own.job && guards_a_save(found, own.retired, own.retired_at)) {
    return fmt::format("--archive {} holds another job's save. Give this job an archive of its own",
                       directory.string());
  }
  const bool is_overtaken = found.job == own.job ? !own.link.followed.contains(found.run)
                                                 : std::ranges::count(found.retired, own.job) > 0;
  if (!is_overtaken && (!has_written || found.job == own.job)) return std::nullopt;
  return fmt::format("another run has taken over --archive {}", directory.string());
}

[[noreturn]] void fail(const std::string& reason) {
  throw std::system_error(std::make_error_code(std::errc::device_or_resource_busy), reason);
}

// Of each run.
std::vector<SaveFile> newest_whole_saves(const std::vector<SaveFile>& files) {
  std::map<std::tuple<Superstep, JobId, std::uint64_t, std::size_t>, std::vector<SaveFile>> saves;
  for (const SaveFile& file : files)
    saves[{file.save.point.superstep, file.job, file.run, file.seat_count}].push_back(file);
  std::set<std::pair<JobId, std::uint64_t>> runs;
  std::vector<SaveFile> newest;
  for (const auto& [key, parts] : std::views::reverse(saves)) {
    const SaveFile& part = parts.front();
    if (parts.size() == part.seat_count && runs.emplace(part.job, part.run).second)
      newest.insert(newest.end(), parts.begin(), parts.end());
  }
  return newest;
}

bool is_job_save(const DiskRecord& record, const SaveFile& file) {
  return names_file(record, file) && job_superstep(file.save) == record.job_save;
}

}  // namespace

Archive::Archive(const fs::path& directory) : directory_(directory), saves_(directory) {
  create_directories_durably(saves_.path());
}

// Every list has to pass through the store, so older saves are left out. Beside a lost record, the
// files still keep old disks from passing for the newest.
void Archive::offer_to(Volunteer& self) const {
  auto [record, loss] = read_record(directory_);
  if (self.lost_record.empty()) self.lost_record = loss;
  const SaveListing listing = saves_.labelled_files();
  if (self.unread_file.empty()) self.unread_file = listing.unread;
  std::vector<SaveFile>& files = self.archived.files = newest_whole_saves(listing.files);
  self.archived.folder = directory_;
  if (!record) {
    files = listing.files;
    for (const auto& [name, count] : saves_.count_names())
      self.archived.unrecorded.insert(name.job);
    return;
  }
  // Disks may have what it lacks of the job save.
  const auto is_named = std::bind_front(is_job_save, *record);
  if (std::ranges::none_of(files, is_named))
    std::ranges::copy_if(listing.files, std::back_inserter(files), is_named);
  // It can be resumed with no other disk, so it has all votes.
  record->ids = record->voters.all();
  self.archived.record = std::move(record);
}

// Of what the run began with, one whole set of the job save will do, for any number of seats.
bool Archive::is_wanted(const SaveFile& file) const {
  if (!is_line(file.save) || !own_.seats.contains(file.seat)) return false;
  if (file.run == own_.run) return true;
  const Superstep superstep = job_superstep(file.save);
  if (superstep != own_.job_save) return false;
  return !fs::exists(saves_.path_of(file)) &&
         std::ranges::none_of(saves_.count_names(), [&](const auto& entry) {
           const SaveName& name = entry.first;
           return name == SaveName{file.job, superstep, file.run, entry.second};
         });
}

void Archive::keep(const SaveFile& file, const Frame& image) const {
  if (!is_wanted(file)) return;
  const fs::path draft = draft_of(saves_.path_of(file));
  try {
    write_save_file(draft, file, image);
    rename_durably(draft, saves_.path_of(file));
  } catch (const std::system_error& error) {
    // The root deletes the drafts of an older save too, once its record names a newer one.
    if (error.code() != std::errc::no_such_file_or_directory) throw;
    const std::optional<DiskRecord> found = read_record(directory_).record;
    const bool is_outdated = found && found->job == file.job &&
                             (found->finished || found->job_save > job_superstep(file.save));
    if (!is_outdated) throw;
  }
}

std::string Archive::follow(const DiskRecord& record, const SaveFolder& disk,
                            const std::function<void(std::string)>& on_loss) {
  // The lease comes first, since the copying may take long.
  const bool is_root = record.seats.contains(Seat{0});
  if (is_root && !lease_) hold_lease(record, on_loss);
  if (!is_root) release();
  if (is_root && !keeps_record_) delete_torn_saves(record);
  const DiskRecord before = std::exchange(own_, record);
  const bool has_secured_origin =
      record.job_save != before.job_save && record.job_save <= record.link.superstep;
  if (before.seats != record.seats || has_secured_origin) {
    for (const SaveFile& file : disk.labelled_files().files) {
      const bool is_needed = names_file(record, file) && file.seat_count == record.seat_count &&
                             file.save.point.superstep >= record.job_save;
      if (!is_needed || fs::exists(saves_.path_of(file)) || !is_wanted(file)) continue;
      if (const auto image = if_sound([&] { return disk.read(file, heap()); })) keep(file, *image);
    }
  }
  if (!is_root) return "";
  std::string shortfall = find_shortfall(record);
  while (!try_to_keep_record(record, shortfall.empty())) continue;
  return shortfall;
}

// Nobody will complete them, and they may take the room of the next save. Only runs that this one's
// plan has seen are surely over.
void Archive::delete_torn_saves(const DiskRecord& record) const {
  const std::map<SaveName, std::size_t> counts = saves_.count_names();
  const bool resumes_a_halt =
      !record.link.sources.empty() && record.link.sources.front().has_halt_saves;
  saves_.remove_if([&](const SaveName& name) {
    const auto count = counts.find(name);
    return name.job == record.job && record.link.followed.contains(name.run) &&
           name.superstep > record.job_save &&
           (resumes_a_halt || name.superstep != record.link.superstep) && count != counts.end() &&
           (!name.suffix.empty() || count->second < name.seat_count);
  });
}

std::string Archive::find_shortfall(const DiskRecord& record) {
  if (record.job_save <= whole_ || record.finished) return "";
  std::vector<SaveFile> files = saves_.labelled_files().files;
  std::erase_if(files, std::not_fn(std::bind_front(is_job_save, record)));
  std::set<Seat> missing;
  for (const Seat seat : Range<Seat>{{}, record.seat_count}) missing.insert(seat);
  for (const SaveFile& file : files) {
    if (file.seat_count == record.seat_count) missing.erase(file.seat);
  }
  if (missing.empty() || !newest_whole_saves(files).empty()) {
    whole_ = record.job_save;
    return "";
  }
  return fmt::format(
      "--archive {} has not received seat {} of the job save at superstep {}. Check that every "
      "host has that folder mounted",
      directory_.string(), index(*missing.begin()), index(record.job_save));
}

void Archive::hold_lease(const DiskRecord& record,
                         const std::function<void(std::string)>& on_loss) {
  lease_.emplace(directory_, [directory = directory_, record, on_loss, was_own = false]() mutable {
    std::optional<DiskRecord> found;
    try {
      found = read_record_file(directory / kRecordFile);
    } catch (const std::runtime_error&) {
      return true;  // the next record says so, if it matters
    }
    const std::optional<std::string> rival = find_rival(directory, *found, record, was_own);
    was_own = was_own || found->run == record.run;
    if (rival) on_loss(*rival);
    return !rival && !(found->run == record.run && found->finished);
  });
}

// False if another root has come between.
bool Archive::try_to_keep_record(DiskRecord record, bool is_whole) {
  const std::optional<DiskRecord> found = read_record(directory_).record;
  // Runs without this archive may have reported the save that this one began with. It is then named
  // although it is not here, or the archive alone would pass for all that there is.
  if (!is_whole) {
    const bool is_current = found && found->job == record.job &&
                            (found->run == record.run || found->run == record.link.parent);
    record.job_save = std::min(
        record.job_save, std::max(whole_, is_current ? found->job_save : record.link.superstep));
  }
  if (found) {
    if (const auto rival = find_rival(directory_, *found, record, keeps_record_)) fail(*rival);
    // A root that was replaced without its knowledge may still write what it knew.
    if (found->run == record.run) {
      if (found->finished || (found->job_save > record.job_save && !record.finished)) return true;
      take_newer(record.entries, found->entries);
      record.printed = std::max(record.printed, found->printed);
      record.last_line = std::max(record.last_line, found->last_line);
      record.observes = record.observes || found->observes;
      record.needs_causes = record.needs_causes || found->needs_causes;
      record.voters = std::max(record.voters, found->voters);
      record.was_stopped = record.was_stopped || found->was_stopped;
    }
  } else if (!keeps_record_) {
    for (const auto& [name, count] : saves_.count_names()) {
      if (name.job == record.job || std::ranges::count(record.retired, name.job) > 0) continue;
      fail(fmt::format("--archive {} holds another job's save, whose record is lost",
                       directory_.string()));
    }
  }
  const fs::path draft = draft_of(directory_ / kRecordFile);
  write_record_file(draft, record);
  if (read_record(directory_).record != found) fs::remove(draft);
  try {
    rename_durably(draft, directory_ / kRecordFile);
  } catch (const std::system_error& error) {
    if (error.code() == std::errc::no_such_file_or_directory) return false;
    throw;
  }
  if (found && found->job != record.job) unsaved_job_ = found->job;
  keeps_record_ = true;
  remove_drafts_of_record(directory_);
  if (record.finished || record.job_save > tidied_for_) delete_old_saves(record);
  return true;
}

// The save that the run began with may not be whole here yet.
void Archive::delete_old_saves(const DiskRecord& record) {
  const auto is_new_enough = [&](const SaveFile& file) {
    return names_file(record, file) && job_superstep(file.save) >= record.job_save;
  };
  if (!record.finished &&
      std::ranges::none_of(newest_whole_saves(saves_.labelled_files().files), is_new_enough))
    return;
  // Any other job may be the successor of a root that has stalled just here.
  saves_.remove_if([&](const SaveName& name) {
    if (name.job != record.job)
      return std::ranges::count(record.retired, name.job) > 0 ||
             (name.job == unsaved_job_ && record.job_save > Superstep{});
    return run_number(name.run) <= run_number(record.run) &&
           (record.finished || name.superstep < record.job_save);
  });
  tidied_for_ = record.job_save;
}

std::optional<Frame> Archive::read(const SaveFile& file, Allocator& allocator) const {
  const fs::path path = saves_.path_of(file);
  try {
    return saves_.read(file, allocator);
  } catch (const OtherFormat& error) {
    throw std::system_error(std::make_error_code(std::errc::not_supported), error.what());
  } catch (const Malformed&) {
    std::error_code missing;
    fs::rename(path, fs::path(path) += ".corrupt", missing);
    if (missing) return std::nullopt;
    throw std::system_error(std::make_error_code(std::errc::bad_message),
                            path.string() + " is corrupt, and has been set aside");
  } catch (const std::system_error& error) {
    if (error.code() == std::errc::no_such_file_or_directory) return std::nullopt;
    throw;
  }
}

}  // namespace polder
