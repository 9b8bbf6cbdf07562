#include "cli/launch/start_over.hpp"

#include <fmt/core.h>

#include <random>

#include "agent/disk/folder.hpp"
#include "agent/disk/save_folder.hpp"
#include "cli/launch/saved_disks.hpp"
#include "model/codec.hpp"
#include "model/errors.hpp"
#include "os/files/files.hpp"

namespace polder {
namespace {

namespace fs = std::filesystem;

constexpr const char* kBeginningFile = ".polder-begun";  // in --dir
constexpr const char* kUserFile = ".polder-dir";         // in --archive

struct Beginning {
  std::string allocation;
  std::string restarts;
  std::vector<std::string> program;
  JobId job{};
  POLDER_FIELDS(allocation, restarts, program, job)
};

struct ArchiveUser {
  std::string directory;
  std::string working_directory;
  POLDER_FIELDS(directory, working_directory)
};

template <class Note>
Note read_or_blank(const fs::path& path) try {
  return decode<Note>(read_file(path));
} catch (const std::runtime_error&) {
  return {};
}

void note_user(const fs::path& note, const ArchiveUser& user) try {
  write_durably(note, encode(user).header);
} catch (const std::system_error&) {
  return;  // the job halts when it finds that it cannot write there
}

Beginning beginning_of(const RunOptions& options) {
  const auto value_of = [](const char* name) {
    const char* value = std::getenv(name);
    return value ? value : "";
  };
  return {value_of("SLURM_JOB_ID"), value_of("SLURM_RESTART_COUNT"), options.program};
}

}  // namespace

void spare_job_of_this_allocation(RunOptions& options) {
  const Beginning now = beginning_of(options);
  if (!options.start_over || now.restarts.empty()) return;
  const auto last = read_or_blank<Beginning>(options.directory / kBeginningFile);
  if (last.allocation != now.allocation || last.program != now.program ||
      last.restarts == now.restarts)
    return;
  options.own_job = last.job;
  if (noted_job(options.directory) == last.job) options.start_over = false;
}

JobId name_new_job(const RunOptions& options) {
  std::random_device device;
  Beginning now = beginning_of(options);
  now.job = options.own_job.value_or(JobId{std::uniform_int_distribution<std::uint64_t>()(device)});
  if (!now.allocation.empty())
    write_durably(options.directory / kBeginningFile, encode(now).header);
  return now.job;
}

std::optional<JobId> archived_job(const RunOptions& options) {
  if (options.start_over || options.archive.empty()) return std::nullopt;
  const std::optional<DiskRecord> record = read_record(options.archive).record;
  if (!record || (record->finished && difference(record->fingerprint, command_of(options))))
    return std::nullopt;
  return record->job;
}

std::function<void()> claim_archive(const RunOptions& options) {
  if (options.archive.empty()) return [] {};
  const fs::path note = options.archive / kUserFile;
  const auto user = read_or_blank<ArchiveUser>(note);
  const fs::path directory = user.directory;
  std::error_code unseen;
  if (fs::equivalent(directory, options.directory, unseen)) return [] {};
  if (!directory.empty() && fs::exists(directory / kLockFile, unseen) &&
      can_resume_from_archive(options)) {
    if (!options.start_over && fs::equivalent(user.working_directory, ".", unseen)) return [] {};
    throw UsageError(fmt::format(
        "--archive {} holds another job's save, that of --dir {}. Give this job an archive of its "
        "own, or clear that folder",
        options.archive.string(), user.directory));
  }
  note_user(note, {fs::absolute(options.directory), fs::current_path()});
  return [note, user] { note_user(note, user); };
}

}  // namespace polder
