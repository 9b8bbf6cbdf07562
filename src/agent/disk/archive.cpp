#include "agent/disk/archive.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <random>
#include <ranges>
#include <utility>

#include "agent/disk/stored_form.hpp"
#include "os/files/files.hpp"
#include "os/files/frame_file.hpp"

namespace polder {
namespace {

namespace fs = std::filesystem;

// A machine that was given up for lost may still be writing, so each draft has its own name.
void replace(const fs::path& path, const std::function<void(const fs::path&)>& write) {
  const fs::path draft = fmt::format("{}.draft-{:08x}", path.string(), std::random_device()());
  write(draft);
  rename_durably(draft, path);
}

// What a machine knows, once it has read the archive's record as well as its own. An archive can
// be resumed with no other disk, so it has all votes.
DiskRecord combine(DiskRecord archived, const std::optional<DiskRecord>& own) {
  archived.seats.clear();
  archived.ids = {archived.voters.present.begin(), archived.voters.present.end()};
  archived.ids.insert(archived.voters.former.begin(), archived.voters.former.end());
  if (!own) return archived;
  if (own->job != archived.job) return own->run > archived.run ? *own : archived;
  archived.run = std::max(archived.run, own->run);
  archived.job_save = std::max(archived.job_save, own->job_save);
  archived.printed = std::max(archived.printed, own->printed);
  archived.finished |= own->finished;
  archived.voters = std::max(archived.voters, own->voters);
  archived.ids.insert(own->ids.begin(), own->ids.end());
  return archived;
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

// The founders' word is enough for a plan, and every list would have to pass through the store. A
// machine with no saves of its own reads the archive too, so that the founders need not serve all.
void Archive::offer_to(Volunteer& self) const {
  if (!self.founder && !self.files.empty()) return;
  auto [record, loss] = read_record(directory_);
  if (self.founder && self.lost_record.empty()) self.lost_record = loss;
  if (!record) return;
  const SaveListing listing = saves_.labelled_files();
  const std::vector<SaveFile> files = newest_whole_save(listing.files, record->job);
  if (!self.founder) {
    self.unlisted_files = files;
    return;
  }
  if (self.unread_file.empty()) self.unread_file = listing.unread;
  for (const SaveFile& file : files) {
    if (std::ranges::count(self.files, file) == 0) self.files.push_back(file);
  }
  self.record = combine(std::move(*record), self.record);
}

void Archive::keep(const SaveFile& file, const Frame& image) const {
  if (!is_line(file.save) || !own_seats_.contains(file.seat)) return;
  replace(saves_.path_of(file),
          [&](const fs::path& draft) { write_save_file(draft, file, image); });
}

void Archive::follow(const DiskRecord& record, const SaveFolder& disk) {
  if (std::exchange(own_seats_, record.seats) != record.seats) {
    for (const SaveFile& file : disk.labelled_files().files) {
      const bool is_needed = own_seats_.contains(file.seat) && file.job == record.job &&
                             file.seat_count == record.seat_count &&
                             file.save.point.superstep >= record.job_save;
      if (!is_needed || fs::exists(saves_.path_of(file))) continue;
      if (const auto image = if_sound([&] { return disk.read(file, heap()); })) keep(file, *image);
    }
  }
  if (!own_seats_.contains(Seat{0})) return;
  if (!keeps_record_ && !may_discard_) require_no_other_job(record.job);
  keeps_record_ = true;
  replace(directory_ / kRecordFile,
          [&](const fs::path& draft) { write_record_file(draft, record); });
  if (record.finished || record.job_save > tidied_for_) delete_old_saves(record);
}

void Archive::require_no_other_job(JobId job) const {
  const RecordReading found = read_record(directory_);
  const auto is_at_stake = [&](const SaveFile& file) {
    if (file.job == job) return false;
    const std::optional<DiskRecord>& record = found.record;
    return !record ||
           (file.job == record->job && record->job_save > Superstep{} && !record->finished);
  };
  if (std::ranges::none_of(saves_.labelled_files().files, is_at_stake)) return;
  throw std::system_error(
      std::make_error_code(std::errc::file_exists),
      fmt::format("--archive {} holds another job's save. Give this job an archive of its own",
                  directory_.string()));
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
