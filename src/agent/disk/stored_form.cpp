#include "agent/disk/stored_form.hpp"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "agent/disk/format_1.hpp"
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

// A field that is missing keeps its default, and one that is unknown is passed over.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Progress, sent, passed, superstep)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Position, levels)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SavePoint, level, superstep)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Save, point, position)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SaveFile, job, seat, seat_count, save, run, floors,
                                                can_replay, made_with)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Voters, edition, present, former, domains)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RunStart, run, superstep, may_differ,
                                                resumes_a_halt, origin_run, passed)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(DiskRecord, job, run, fingerprint, seats, job_save,
                                                printed, finished, seat_count, first_seat_count,
                                                voters, ids, retired, went_back_in, saved_with,
                                                observes, may_differ, printed_bytes, starts,
                                                was_stopped, ancestors, has_failed, entries)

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

RecordPlace place_for(const DiskRecord& record, const fs::path& directory) {
  if (const auto label = format_1::interim_label(directory / kRecordFile, record))
    return {directory / kInterimRecordFile, *label};
  return {directory / kRecordFile, kRecordFile};
}

void write_record_file(const fs::path& path, const DiskRecord& record, std::string_view label,
                       Reserve* reserve) {
  write_frame_file(path, label, {to_cbor(record), {}}, reserve);
}

void write_save_file(const fs::path& path, const SaveFile& file, const Frame& image) {
  write_frame_file(path, to_cbor(file), image);
}

DiskRecord read_record_file(const fs::path& path) {
  if (read_frame_version(path) == 1) {
    const std::optional<fs::path> interim = format_1::find_interim_record(path);
    if (!interim) return format_1::read_record(path);
    return from_cbor<DiskRecord>(read_frame_file(*interim).header, *interim);
  }
  return from_cbor<DiskRecord>(read_frame_file(path).header, path);
}

SaveFile read_save_label(const fs::path& path) {
  if (read_frame_version(path) == 1) return format_1::read_label(path);
  return from_cbor<SaveFile>(read_frame_label(path), path);
}

}  // namespace polder
