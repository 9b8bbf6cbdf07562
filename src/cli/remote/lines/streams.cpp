#include "cli/remote/lines/streams.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>
#include <fstream>
#include <ranges>

#include "agent/disk/save_folder.hpp"
#include "agent/output/receipt.hpp"
#include "cli/remote/lines/line_owner.hpp"
#include "model/codec.hpp"
#include "os/files/files.hpp"
#include "os/files/line_sink.hpp"
#include "os/net/address.hpp"

namespace polder::remote {
namespace {

namespace fs = std::filesystem;

constexpr const char* kCommandFile = "output-of";

fs::path output_of(const fs::path& disk) { return disk / kStreamFiles.at(index(Stream::kOutput)); }

// For the disk of an earlier release, which noted neither the command nor how much was kept.
bool has_run_on(const fs::path& disk, const Order& order) {
  const std::optional<DiskRecord> record = read_record(disk).record;
  return record && !order.new_job && !difference(record->fingerprint, without_code(order.command));
}

// An agent may end before it has written a record.
std::string name_of_run(const DiskRecord& record, const fs::path& disk) {
  const OutputOrigins origins = read_origins(disk);
  return record.run == origins.found_run ? origins.found_run_name : origins.run;
}

void require(std::error_code error, const fs::path& path) {
  if (error) throw std::system_error(error, "cannot write " + path.string());
}

// Empties the file in place, so that whoever has it open sees what is written from now on.
Descriptor start_afresh(const fs::path& path) {
  const int flags = O_WRONLY | O_CREAT | O_TRUNC | O_APPEND | O_CLOEXEC;
  return Descriptor(checked(::open(path.c_str(), flags, 0644), "cannot write " + path.string()));
}

// That release kept no receipts, so nothing tells which of its lines were printed. Returns what to
// tell the user.
std::string put_first_releases_lines_aside(const fs::path& disk) {
  const fs::path output = output_of(disk);
  if (ReceiptFile::exists_in(disk) || !fs::exists(output) || fs::is_empty(output)) return "";
  const fs::path refuge = disk / kUnreadOutputFile;
  if (fs::exists(refuge)) {
    require(append_lines(refuge, read_file(output)), refuge);
    fs::remove(output);
  } else {
    fs::rename(output, refuge);
  }
  return fmt::format(
      "polder: the lines of an earlier release's last run are in {} on {}. If that run lost its "
      "launcher, some may never have been printed\n",
      refuge.string(), host_name());
}

}  // namespace

std::uint64_t released_bytes(const fs::path& path, std::uint64_t offset) {
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  const off_t data = ::lseek(file.get(), static_cast<off_t>(offset), SEEK_DATA);
  return data < 0 ? 0 : data - offset;
}

std::vector<LineOrigin> origins_of_output(const fs::path& disk) {
  const OutputOrigins noted = read_origins(disk);
  std::vector<LineOrigin> origins = noted.kept;
  origins.insert(origins.begin(), LineOrigin());
  if (noted.run.empty()) return origins;
  for (const Stretch& stretch : ReceiptFile(disk).stretches())
    origins.push_back({stretch.offset, noted.run, stretch.place});
  return origins;
}

std::vector<KeptLines> kept_lines(const fs::path& disk) {
  if (!ReceiptFile::exists_in(disk) || !fs::exists(output_of(disk))) return {};
  const ReceiptFile receipts(disk);
  const std::uint64_t printed = receipts.read().printed_bytes;
  std::uint64_t end = fs::file_size(output_of(disk));
  if (fs::exists(disk / kCommandFile)) end = std::min(end, receipts.kept_bytes());
  const std::uint64_t first = printed + released_bytes(output_of(disk), printed);
  std::vector<KeptLines> all;
  for (const std::vector<LineOrigin> origins = origins_of_output(disk);
       const LineOrigin& origin : std::views::reverse(origins)) {
    const std::uint64_t start = std::max(origin.offset, first);
    if (start >= end) continue;
    std::string text(end - start, '\0');
    std::ifstream stream(output_of(disk));
    if (!stream.seekg(static_cast<std::streamoff>(start)).read(text.data(), std::ssize(text)))
      throw std::system_error(EIO, std::generic_category(),
                              "cannot read " + output_of(disk).string());
    all.insert(all.begin(),
               {{start, origin.run, origin.place + start - origin.offset}, std::move(text)});
    end = start;
  }
  return all;
}

void drop_kept_lines(const fs::path& disk) {
  if (ReceiptFile::exists_in(disk)) fs::remove(output_of(disk));
}

std::optional<Lines> end_of_recorded_lines(const fs::path& disk) {
  const std::optional<DiskRecord> record = read_record(disk).record;
  if (!record) return std::nullopt;
  return Lines{
      .run = name_of_run(*record, disk), .place = record->printed_bytes, .job = record->job};
}

void note_run_without_a_relay(const fs::path& disk) {
  if (read_origins(disk).run.empty()) return;
  const DiskRecord record = read_record(disk).record.value_or(DiskRecord());
  write_origins(disk, {"", origins_of_output(disk), record.run, name_of_run(record, disk)});
}

void disown_lines(const fs::path& disk) { write_durably(disk / kCommandFile, ""); }

std::vector<Descriptor> begin_streams(const fs::path& disk, const Order& order) {
  const auto path_of = [&](Stream stream) { return disk / kStreamFiles.at(index(stream)); };
  const fs::path output = path_of(Stream::kOutput);
  std::string message = put_first_releases_lines_aside(disk);
  const ReceiptFile receipts(disk);
  std::string owed;
  const DiskRecord record = read_record(disk).record.value_or(DiskRecord());
  OutputOrigins origins{order.run, {}, record.run, name_of_run(record, disk)};
  const std::string command =
      encode(order.program).header + (order.new_job ? encode(*order.new_job).header : "");
  const bool is_noted = fs::exists(disk / kCommandFile);
  const bool is_same =
      is_noted ? read_file(disk / kCommandFile).starts_with(command) : has_run_on(disk, order);
  for (auto [origin, text] : kept_lines(disk)) {
    if (origin.run.empty() && !is_same) {  // or the launcher would print them at once
      origin = {.run = new_run_name({})};
      if (record.printed_bytes == 0) origins.found_run_name = origin.run;
    }
    origins.kept.push_back({owed.size(), origin.run, origin.place});
    owed += text;
  }
  if (!owed.empty() && is_noted && fs::is_empty(disk / kCommandFile)) {
    const fs::path refuge = disk / kUnreadOutputFile;
    require(append_lines(refuge, std::exchange(owed, "")), refuge);
    origins.kept.clear();
    message +=
        fmt::format("polder: lines of an earlier job that were never printed are in {} on {}\n",
                    refuge.string(), host_name());
  }
  if (!is_same && is_noted) write_durably(disk / kCommandFile, command);

  // In this order, a crash can repeat those lines, and cannot lose them.
  write_origins(disk, {});
  receipts.write({});
  write_durably(output, owed);
  ReceiptFile::renew(disk, owed.size());
  write_origins(disk, origins);
  if (!is_noted) write_durably(disk / kCommandFile, command);

  std::vector<Descriptor> streams;
  streams.emplace_back(checked(::open(output.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC),
                               "cannot write " + output.string()));
  streams.push_back(start_afresh(path_of(Stream::kMessages)));
  // It holds whatever the workers write, so it is as private as `output`.
  ::fchmod(streams.back().get(), 0600);
  require(write_fully(streams.back().get(), message), path_of(Stream::kMessages));
  streams.push_back(start_afresh(path_of(Stream::kEvents)));
  return streams;
}

}  // namespace polder::remote
