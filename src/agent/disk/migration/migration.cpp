#include "agent/disk/migration/migration.hpp"

#include <fmt/core.h>

#include <cereal/types/tuple.hpp>
#include <fstream>
#include <nlohmann/json.hpp>

#include "agent/disk/folder.hpp"
#include "agent/disk/migration/old_runs.hpp"
#include "agent/disk/save_folder.hpp"
#include "agent/disk/stored_form.hpp"
#include "model/codec.hpp"
#include "os/files/frame_file.hpp"
#include "protocol/seating.hpp"

namespace polder::migration {
namespace {

namespace fs = std::filesystem;

bool file_starts_with(const fs::path& path, std::string_view text) {
  std::string start(text.size(), '\0');
  return fs::is_regular_file(path) && std::ifstream(path).read(start.data(), std::ssize(start)) &&
         start == text;
}

Seating seating_of(const Fingerprint& fingerprint, const fs::path& path) try {
  return {Shape::parse(fingerprint.at("shape")), std::stoul(fingerprint.at("machines"))};
} catch (const std::exception&) {
  throw Malformed(path.string() + " lacks a shape or a number of machines");
}

// Its seats were its votes, so their numbers stand in for the ids of machines.
DiskRecord read_format_1(const fs::path& path) {
  DiskRecord record;
  std::tie(record.job, record.run, record.fingerprint, record.seats, record.job_save,
           record.printed, record.finished, std::ignore) =
      decode<std::tuple<JobId, std::uint64_t, Fingerprint, std::set<Seat>, Superstep, Round, bool,
                        bool>>(read_frame_file(path));
  const Seating seating = seating_of(record.fingerprint, path);
  record.fingerprint.erase("machines");
  record.seat_count = record.first_seat_count = seating.seats().count;
  record.voters.edition = {record.run};
  const auto id_of = [&](Seat seat) { return MachineId{index(seat)}; };
  for (const Seat seat : seating.seats()) record.voters.present.push_back(id_of(seat));
  for (const Seat seat : record.seats) record.ids.insert(id_of(seat));
  record.link = link_of(record, nlohmann::json::object());
  return record;
}

// Most fields have the names of today.
DiskRecord read_format_2(const fs::path& path) try {
  const std::string fields = read_frame_file(path).header;
  DiskRecord record = decode_record(fields, path);
  const nlohmann::json old = nlohmann::json::from_cbor(fields);
  record.link = link_of(record, old);
  record.last_line = record.printed;
  record.needs_causes = old.value("may_differ", false);  // and it has no log of them
  return record;
} catch (const nlohmann::json::exception& error) {
  throw Malformed(fmt::format("cannot read {}: {}", path.string(), error.what()));
}

}  // namespace

DiskRecord read_record(const fs::path& path) {
  if (read_frame_version(path) != 1) return read_format_2(path);
  DiskRecord record = read_format_1(path);
  const fs::path interim = path.parent_path() / kInterimRecordFile;
  const std::string label = fmt::format("after job {:016x} run {}", index(record.job), record.run);
  if (fs::exists(interim) && read_frame_label(interim) == label) return read_format_2(interim);
  return record;
}

// In format 1 a job could not change its number of seats, and its files count as those of run 0.
SaveFile read_label(const fs::path& path) {
  if (read_frame_version(path) != 1) return decode_label(read_frame_label(path), path);
  SaveFile file;
  std::tie(file.job, file.seat, file.save) =
      decode<std::tuple<JobId, Seat, Save>>(read_frame_label(path));
  const fs::path record = path.parent_path().parent_path() / kRecordFile;
  file.seat_count = read_record_file(record).first_seat_count;
  return file;
}

std::optional<fs::path> find_save(const fs::path& saves, const SaveFile& file) try {
  if (file.run > 0) return std::nullopt;
  const fs::path path = saves / fmt::format("job-{:016x}-superstep-{}-seat-{}", index(file.job),
                                            index(file.save.point.superstep), index(file.seat));
  return read_save_label(path) == file ? std::optional(path) : std::nullopt;
} catch (const std::runtime_error&) {
  return std::nullopt;
}

bool is_polders(const fs::path& folder) {
  if (file_starts_with(folder / kRecordFile, "POLDER\r\n") || SaveFolder(folder).holds_anything()) {
    return true;
  }
  const fs::path lock = folder / kLockFile;
  return fs::is_regular_file(lock) && fs::is_empty(lock) &&
         (file_starts_with(folder / kHistoryFile, R"({"time":)") ||
          fs::exists(folder / "control/tls") || fs::exists(folder / "claim" / kLockFile) ||
          fs::exists(folder / "m0" / kLockFile));
}

}  // namespace polder::migration
