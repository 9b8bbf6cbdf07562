#include "cli/remote/lines/joined_lines.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>
#include <regex>

#include "agent/disk/archive_lease.hpp"
#include "agent/disk/save_folder.hpp"
#include "agent/output/held_lines.hpp"
#include "cli/launch/saved_disks.hpp"
#include "cli/remote/lines/late_lines.hpp"
#include "cli/remote/lines/streams.hpp"
#include "os/files/files.hpp"

namespace polder::remote {
namespace {

namespace fs = std::filesystem;

// Names the job that the disk's record had after the last run with a relay.
constexpr const char* kOwnerFile = "output-owner";

std::string name_of_job(const DiskRecord& record) { return encode(record.job).header; }

// Before a new job can replace the record.
void note_owner_of_lines(const fs::path& disk) {
  if (read_origins(disk).run.empty()) return;
  write_durably(disk / kOwnerFile, name_of_job(read_record(disk).record.value_or(DiskRecord())));
}

// The archive's lines are copies of the disks'. So an empty file there names each stretch of a run
// that some agent has dealt with. Unlike one shared mark, these need no lock between hosts.
void note_shown(const fs::path& archive, const std::string& run, std::uint64_t from,
                std::uint64_t to) try {
  if (from < to) write_durably(archive / fmt::format(".polder-shown-{}-{}-{}", run, from, to), "");
} catch (const std::system_error&) {
  return;  // at worst they come twice
}

using Stretches = std::set<std::pair<std::uint64_t, std::uint64_t>>;

Stretches shown_stretches(const fs::path& archive, const std::string& run) {
  static const std::regex kName(R"(\.polder-shown-(\w+)-(\d{1,18})-(\d{1,18}))");
  Stretches shown;
  for (const fs::path& path : list_directory(archive)) {
    const std::string name = path.filename();
    if (std::smatch parts; std::regex_match(name, parts, kName) && parts[1] == run)
      shown.emplace(std::stoull(parts[2]), std::stoull(parts[3]));
  }
  return shown;
}

// Returns the place up to which all is written now.
std::uint64_t write_unshown(const fs::path& archive, const KeptLines& kept,
                            const WriteLines& write) {
  const std::uint64_t start = kept.origin.place;
  const std::uint64_t end = start + kept.text.size();
  Stretches shown = archive.empty() ? Stretches() : shown_stretches(archive, kept.origin.run);
  shown.emplace(end, end);
  std::uint64_t place = start;
  for (const auto& [from, to] : shown) {
    const std::string_view lines =
        std::string_view(kept.text).substr(place - start, std::clamp(from, place, end) - place);
    if (!lines.empty() && !write(lines, [&](std::size_t bytes) { place += bytes; })) break;
    place = std::clamp(to, place, end);
  }
  return place;
}

// Also those that a launcher has had.
void note_disk_as_shown(const fs::path& disk, const fs::path& archive) {
  const std::vector<HeldLines> held = held_lines(archive);
  std::uint64_t end = fs::file_size(disk / kStreamFiles.at(index(Stream::kOutput)));
  for (const std::vector<LineOrigin> origins = origins_of_output(disk);
       const LineOrigin& origin : std::views::reverse(origins)) {
    if (origin.offset >= end) continue;
    if (std::ranges::count(held, origin.run, &HeldLines::run) > 0)
      note_shown(archive, origin.run, origin.place, origin.place + end - origin.offset);
    end = origin.offset;
  }
}

void print_lines_of_disk(const RunOptions& options) {
  const fs::path& disk = options.directory;
  if (!fs::exists(disk / kStreamFiles.at(index(Stream::kOutput)))) return;
  const std::optional<DiskRecord> record = read_record(disk).record;
  if (!record || record->finished || options.start_over ||
      difference(record->fingerprint, without_code(command_of(options)))) {
    return;
  }
  if (fs::exists(disk / kOwnerFile) && read_file(disk / kOwnerFile) != name_of_job(*record)) return;
  const WriteLines write = standard_output(disk);
  const std::vector<KeptLines> all = kept_lines(disk);
  for (const KeptLines& kept : all) {
    if (write_unshown(options.archive, kept, write) < kept.origin.place + kept.text.size()) return;
  }
  if (!options.archive.empty()) note_disk_as_shown(disk, options.archive);
  if (!all.empty()) drop_kept_lines(disk);
}

void print_lines_of_archive(const fs::path& archive, JobId job, const WriteLines& write) {
  const std::set<std::string> runs = LineOrder::runs_in(archive);
  for (const HeldLines& held : held_lines(archive)) {
    if (!runs.contains(held.run) || LineOrder(archive, held.run).owner() != job) continue;
    const LineOrigin origin{0, held.run, held.place};
    const KeptLines kept{origin, read_file(held.path)};
    const std::uint64_t reached = write_unshown(archive, kept, write);
    note_shown(archive, held.run, held.place, reached);  // for a disk that comes late
    if (reached < held.place + kept.text.size()) return;
    fs::remove(held.path);
  }
}

}  // namespace

PrintEarlierLines take_over_from_relays(const RunOptions& options) {
  note_owner_of_lines(options.directory);
  note_run_without_a_relay(options.directory);
  print_lines_of_disk(options);
  const fs::path& archive = options.archive;
  // Those of a live run may still reach its launcher.
  if (archive.empty() || held_lines(archive).empty() || ArchiveLease::is_held(archive)) return {};
  // Now, since a new job replaces the record.
  const JobId owner = read_record(archive).record.value_or(DiskRecord()).job;
  const std::string run = new_run_name(options.program);
  for (const HeldLines& held : held_lines(archive)) {
    if (have_one_command(held.run, run)) LineOrder(archive, held.run).note_owner(owner);
  }
  return std::bind_front(print_lines_of_archive, archive);
}

}  // namespace polder::remote
