#include "agent/disk/stored_form.hpp"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "agent/disk/migration/migration.hpp"
#include "os/files/frame_file.hpp"

namespace polder {

// A value may hold any bytes.
void to_json(nlohmann::json& json, const NamedEntry& entry) {
  json = {entry.version, nlohmann::json::binary({entry.value.begin(), entry.value.end()})};
}
void from_json(const nlohmann::json& json, NamedEntry& entry) {
  const nlohmann::json::binary_t& bytes = json.at(1).get_binary();
  entry = {json.at(0), {bytes.begin(), bytes.end()}};
}

// A record may have a thousand of these, so they go without names.
void to_json(nlohmann::json& json, const FollowedRun& run) {
  json = {run.job_save, run.is_ancestor};
}
void from_json(const nlohmann::json& json, FollowedRun& run) { run = {json.at(0), json.at(1)}; }

// A field that is missing keeps its default, and one that is unknown is passed over.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Progress, sent, passed, superstep)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Position, levels)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SavePoint, level, superstep)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Save, point, position)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SaveFile, job, seat, seat_count, save, run, floors,
                                                can_replay, same_as_run)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Retirement, run, job_save)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Voters, edition, present, former)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ChainLink::Source, run, superstep, has_halt_saves,
                                                passed)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ChainLink, parent, anchor, superstep, printed,
                                                accepts_a_change, sources, followed)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(DiskRecord, job, run, fingerprint, seats, job_save,
                                                printed, finished, seat_count, first_seat_count,
                                                voters, ids, retired, link, saved_with, observes,
                                                needs_causes, last_line, printed_bytes, was_stopped,
                                                has_failed, elders, seat_memory_bytes, entries,
                                                retired_at, given_up)

namespace {

namespace fs = std::filesystem;

// Unlike JSON, CBOR takes arguments and paths that are not UTF-8.
std::string to_cbor(const nlohmann::json& value) {
  std::string bytes;
  nlohmann::json::to_cbor(value, bytes);
  return bytes;
}

template <class T>
T from_cbor(const std::string& bytes, const fs::path& path) try {
  return nlohmann::json::from_cbor(bytes).get<T>();
} catch (const nlohmann::json::exception& error) {
  throw Malformed(fmt::format("cannot read {}: {}", path.string(), error.what()));
}

}  // namespace

void write_record_file(const fs::path& path, const DiskRecord& record, Reserve* reserve) {
  write_frame_file(path, kRecordFile, {to_cbor(record), {}}, reserve);
}

void write_save_file(const fs::path& path, const SaveFile& file, const Frame& image) {
  write_frame_file(path, to_cbor(file), image);
}

DiskRecord decode_record(const std::string& bytes, const fs::path& path) {
  return from_cbor<DiskRecord>(bytes, path);
}

SaveFile decode_label(const std::string& bytes, const fs::path& path) {
  return from_cbor<SaveFile>(bytes, path);
}

// An old record is opened several times, and in an archive the root may replace it meanwhile.
DiskRecord read_record_file(const fs::path& path) {
  const auto is_old = [&] { return read_frame_version(path) < kFormatVersion; };
  if (is_old()) {
    try {
      DiskRecord record = migration::read_record(path);
      if (is_old()) return record;
    } catch (const Malformed&) {
      if (is_old()) throw;
    }
  }
  return decode_record(read_frame_file(path).header, path);
}

SaveFile read_save_label(const fs::path& path) {
  if (read_frame_version(path) < kFormatVersion) return migration::read_label(path);
  return decode_label(read_frame_label(path), path);
}

}  // namespace polder
