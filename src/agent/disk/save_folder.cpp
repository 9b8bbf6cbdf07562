#include "agent/disk/save_folder.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <regex>

#include "agent/disk/migration/migration.hpp"
#include "agent/disk/stored_form.hpp"
#include "os/files/files.hpp"
#include "os/files/frame_file.hpp"

namespace polder {
namespace {

namespace fs = std::filesystem;

// None for a file that Polder did not name, such as a user's copy of a save.
std::optional<SaveName> parse_name(const fs::path& path) {
  static const std::regex kForm(
      R"(job-([0-9a-f]{16})-superstep-(\d{1,19})(?:-run-(\d{1,19})-at-\d+-seats-(\d{1,19}))?-seat-\d+)"
      R"(((\.draft-[0-9a-f]{8})?(\.partial|\.corrupt)?))");
  const std::string name = path.filename();
  std::smatch parts;
  if (!std::regex_match(name, parts, kForm)) return std::nullopt;
  return SaveName{JobId{std::stoull(parts[1], nullptr, 16)}, Superstep{std::stoull(parts[2])},
                  std::stoull("0" + parts.str(3)), std::stoull("0" + parts.str(4)), parts[5]};
}

}  // namespace

RecordReading read_record(const fs::path& directory) {
  const fs::path path = directory / kRecordFile;
  try {
    if (fs::exists(fs::symlink_status(path))) return {read_record_file(path)};
    if (!SaveFolder(directory).holds_anything()) return {};
    return {.loss =
                fmt::format("{} is missing, although there are saves beside it", path.string())};
  } catch (const OtherFormat& error) {
    throw UsageError(fmt::format(
        "{}. Resume with the release that wrote it, or use another directory", error.what()));
  } catch (const std::runtime_error& error) {
    return {.loss = error.what()};
  }
}

SaveFolder::SaveFolder(const fs::path& directory) : path_(directory / kSavesFolder) {}

fs::path SaveFolder::path_of(const SaveFile& file) const {
  if (const std::optional<fs::path> old = migration::find_save(path_, file)) return *old;
  return path_ / fmt::format("job-{:016x}-superstep-{}-run-{}-at-{}-seats-{}-seat-{}",
                             index(file.job), index(job_superstep(file.save)), file.run,
                             ordinal(file.save), file.seat_count, index(file.seat));
}

SaveListing SaveFolder::list(bool verify) const {
  SaveListing listing;
  for (const fs::path& path : list_directory(path_)) {
    const std::optional<SaveName> name = parse_name(path);
    if (!name || !name->suffix.empty()) continue;
    try {
      SaveFile file = read_save_label(path);
      if (path_of(file) != path) throw Malformed(path.string() + " holds another save");
      if (verify) map_frame_file(path);
      listing.files.push_back(std::move(file));
    } catch (const std::runtime_error& error) {
      if (listing.unread.empty()) listing.unread = error.what();
    }
  }
  return listing;
}

SaveListing SaveFolder::labelled_files() const { return list(false); }

SaveListing SaveFolder::verified_files() const { return list(true); }

std::map<SaveName, std::size_t> SaveFolder::count_names() const {
  std::map<SaveName, std::size_t> counts;
  for (const fs::path& path : list_directory(path_)) {
    if (const std::optional<SaveName> name = parse_name(path)) ++counts[*name];
  }
  return counts;
}

bool SaveFolder::holds_anything() const { return !count_names().empty(); }

void SaveFolder::check_label(const SaveFile& file) const {
  if (read_save_label(path_of(file)) != file) {
    throw Malformed(path_of(file).string() + " holds another save");
  }
}

Frame SaveFolder::read(const SaveFile& file, Allocator& allocator) const {
  check_label(file);
  return read_frame_file(path_of(file), allocator);
}

Frame SaveFolder::map(const SaveFile& file) const {
  check_label(file);
  return map_frame_file(path_of(file));
}

void SaveFolder::remove_if(const std::function<bool(const SaveName&)>& is_old) const {
  for (const fs::path& path : list_directory(path_)) {
    const std::optional<SaveName> name = parse_name(path);
    if (name && is_old(*name)) fs::remove(path);
  }
}

void SaveFolder::remove_all() const {
  remove_if([](const SaveName&) { return true; });
}

void SaveFolder::remove_drafts() const {
  for (const fs::path& path : list_directory(path_)) {
    const std::optional<SaveName> name = parse_name(path);
    if (name && name->suffix == kTemporarySuffix) fs::remove(path);
  }
}

std::optional<Frame> if_sound(const std::function<Frame()>& read) {
  try {
    return read();
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

}  // namespace polder
