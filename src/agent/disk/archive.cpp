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
void replace(const fs::path& path, const std::function<void(const fs::path&)>& write) {
  const fs::path draft = fmt::format("{}.draft-{:08x}", path.string(), std::random_device()());
  write(draft);
  rename_durably(draft, path);
}

// Why the run that keeps `own` must leave alone an archive whose record is `found`. Of two resumes
// with one number, the first to write has won.
std::optional<std::string> find_rival(const fs::path& directory, const DiskRecord& found,
                                      const DiskRecord& own, bool has_written) {
  if (found.run == own.run && found.job == own.job) return std::nullopt;
  if (found.job != own.job && guards_a_save(found, own.retired)) {
    return fmt::format("--archive {} holds another job's save. Give this job an archive of its own",
                       directory.string());
  }
  const bool is_overtaken = found.job == own.job ? run_number(found.run) >= run_number(own.run)
                                                 : std::ranges::count(found.retired, own.job) > 0;
  if (!is_overtaken && (!has_written || found.job == own.job)) return std::nullopt;
  return fmt::format("another run has taken over --archive {}", directory.string());
}

[[noreturn]] void fail(const std::string& reason) {
  throw std::system_error(std::make_error_code(std::errc::device_or_resource_busy), reason);
}

std::vector<SaveFile> newest_whole_save(const std::vector<SaveFile>& files, JobId job) {
  std::map<std::tuple<Superstep, std::uint64_t, std::size_t>, std::vector<SaveFile>> saves;
  for (const SaveFile& file : files) {
    if (file.job == job)
      saves[{file.save.point.superstep, file.run, file.seat_count}].push_back(file);
  }
  for (const auto& [key, parts] : std::views::reverse(saves)) {
    if (parts.size() == parts.front().seat_count) return parts;
  }
  return {};
}

}  // namespace

Archive::Archive(const fs::path& directory, bool may_discard)
    : directory_(directory), saves_(directory), may_discard_(may_discard) {
  create_directories_durably(saves_.path());
}

// Every list has to pass through the store, so older saves are left out. Beside a lost record, the
// files still keep old disks from passing for the newest.
void Archive::offer_to(Volunteer& self) const {
  auto [record, loss] = read_record(directory_);
  if (self.lost_record.empty()) self.lost_record = loss;
  const SaveListing listing = saves_.labelled_files();
  if (self.unread_file.empty()) self.unread_file = listing.unread;
  std::set<JobId> jobs;
  for (const SaveFile& file : listing.files) jobs.insert(file.job);
  std::vector<SaveFile>& files = self.archived.files;
  for (const JobId job : jobs) {
    std::ranges::copy(newest_whole_save(listing.files, job), std::back_inserter(files));
  }
  self.archived.folder = directory_;
  if (!record) return;
  // Disks may have what it lacks of the job save.
  const auto is_job_save = [&record = *record](const SaveFile& file) {
    return file.job == record.job && job_superstep(file.save) == record.job_save;
  };
  if (std::ranges::none_of(files, is_job_save))
    std::ranges::copy_if(listing.files, std::back_inserter(files), is_job_save);
  // It can be resumed with no other disk, so it has all votes.
  record->ids = record->voters.all();
  self.archived.record = std::move(record);
}

void Archive::keep(const SaveFile& file, const Frame& image) const {
  if (!is_line(file.save) || !own_seats_.contains(file.seat)) return;
  if (file.run != run_ && fs::exists(saves_.path_of(file))) return;  // the run began with it
  replace(saves_.path_of(file),
          [&](const fs::path& draft) { write_save_file(draft, file, image); });
}

void Archive::follow(const DiskRecord& record, const SaveFolder& disk,
                     const std::function<void(std::string)>& on_loss) {
  run_ = record.run;
  // The lease comes first, since the copying may take long.
  const bool is_root = record.seats.contains(Seat{0});
  if (is_root && !lease_) hold_lease(record, on_loss);
  if (!is_root) release();
  if (std::exchange(own_seats_, record.seats) != record.seats) {
    for (const SaveFile& file : disk.labelled_files().files) {
      const bool is_needed = own_seats_.contains(file.seat) && file.job == record.job &&
                             file.seat_count == record.seat_count &&
                             file.save.point.superstep >= record.job_save;
      if (!is_needed || fs::exists(saves_.path_of(file))) continue;
      if (const auto image = if_sound([&] { return disk.read(file, heap()); })) keep(file, *image);
    }
  }
  if (is_root) keep_record(record);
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

void Archive::keep_record(DiskRecord record) {
  if (const std::optional<DiskRecord> found = read_record(directory_).record) {
    if (const auto rival = find_rival(directory_, *found, record, keeps_record_)) fail(*rival);
    // A root that was replaced without its knowledge may still write what it knew.
    if (found->run == record.run) {
      if (found->finished || (found->job_save > record.job_save && !record.finished)) return;
      record.printed = std::max(record.printed, found->printed);
      record.voters = std::max(record.voters, found->voters);
      record.was_stopped = record.was_stopped || found->was_stopped;
    }
  } else if (!keeps_record_ && !may_discard_) {
    for (const SaveFile& file : saves_.labelled_files().files) {
      if (file.job == record.job || std::ranges::count(record.retired, file.job) > 0) continue;
      fail(fmt::format("--archive {} holds another job's save, whose record is lost",
                       directory_.string()));
    }
  }
  keeps_record_ = true;
  const RecordPlace place = place_for(record, directory_);
  replace(place.path,
          [&](const fs::path& draft) { write_record_file(draft, record, place.label); });
  if (record.finished || record.job_save > tidied_for_) delete_old_saves(record);
}

// A save that counts on the disks may not be whole here yet, just after a seat has moved.
void Archive::delete_old_saves(const DiskRecord& record) {
  const auto newest = newest_whole_save(saves_.labelled_files().files, record.job);
  if (!record.finished && (newest.empty() || job_superstep(newest.front().save) < record.job_save))
    return;
  // A job that failed before its first save has finished too, and is no reason to drop another's.
  const bool replaces_others = record.job_save > Superstep{} || may_discard_;
  saves_.remove_if([&](JobId job, Superstep superstep) {
    return job == record.job ? record.finished || superstep < record.job_save : replaces_others;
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
