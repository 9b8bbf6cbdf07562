#include "cli/remote/launch_record.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <CLI/CLI.hpp>

#include "agent/disk/folder.hpp"
#include "cli/terminal.hpp"
#include "os/files/files.hpp"

namespace polder::remote {
namespace {

namespace fs = std::filesystem;

constexpr const char* kLaunchRecordFile = ".polder-launch";

std::map<std::string, std::string> whole_environment() {
  std::map<std::string, std::string> variables;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view text = *entry;
    const std::size_t equals = text.find('=');
    if (equals != text.npos) variables.emplace(text.substr(0, equals), text.substr(equals + 1));
  }
  return variables;
}

// It names commands to run, so it is checked as it is open.
std::string read_own_record(const fs::path& directory) {
  const fs::path path = directory / kLaunchRecordFile;
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  if (!file && errno != EACCES) {
    throw UsageError(fmt::format(
        "no job is running from {} over ssh or Slurm. Give the --dir of such a `polder run`",
        directory.string()));
  }
  struct stat status {};
  if (!file || ::fstat(file.get(), &status) != 0 || status.st_uid != ::geteuid())
    throw UsageError(fmt::format("the job in {} belongs to another user", directory.string()));
  return read_file(fmt::format("/proc/self/fd/{}", file.get()));
}

}  // namespace

void record_launch(const RunOptions& options, const Settings& settings, const Fleet& fleet,
                   const Dispatch& dispatch) try {
  const LaunchRecord record{options.command_line,
                            fleet.uses_slurm ? whole_environment() : dispatch.common.environment,
                            fleet,
                            dispatch,
                            options.port,
                            settings.start_over,
                            settings.own_job,
                            settings.former_job,
                            settings.first_run,
                            settings.reported_save};
  write_durably(options.directory / kLaunchRecordFile, encode(record).header);
} catch (const std::system_error& error) {
  forget_launch(options.directory);
  terminal().say(fmt::format("{}, so `polder attach` cannot take up this run", error.what()));
}

void forget_launch(const fs::path& directory) { ::unlink((directory / kLaunchRecordFile).c_str()); }

LaunchRecord read_launch(const fs::path& directory) try {
  auto record = decode<LaunchRecord>(read_own_record(directory));
  // Each run makes a new key.
  if (fs::exists(directory / kKeyFile) &&
      read_file(directory / kKeyFile) == record.dispatch.common.key)
    return record;
  throw UsageError(
      fmt::format("the last run in {} was not launched over ssh or Slurm", directory.string()));
} catch (const Malformed&) {
  throw UsageError(
      fmt::format("another version of Polder launched the job in {}", directory.string()));
}

RunOptions enter_launch(const LaunchRecord& record, const fs::path& directory) {
  RunOptions options{.program = record.dispatch.common.program};
  CLI::App command;
  add_run_flags(command, options);
  command.parse(std::vector(record.command_line.rbegin(), record.command_line.rend()));
  const fs::path folder = record.dispatch.common.working_directory;
  std::error_code missing;
  if (!fs::equivalent(folder / options.directory, directory, missing) ||
      ::chdir(folder.c_str()) != 0) {
    throw UsageError(fmt::format(
        "the job was launched in {} with --dir {}. Give this command where those paths lead to it",
        folder.string(), options.directory.string()));
  }
  for (const auto& [name, value] : whole_environment()) {  // of another allocation
    if (name.starts_with("SLURM")) ::unsetenv(name.c_str());
  }
  for (const auto& [name, value] : record.environment) ::setenv(name.c_str(), value.c_str(), 1);
  options.command_line = record.command_line;
  options.machines = record.fleet.machines;
  options.lone = record.fleet.is_lone;
  options.port = record.port;
  options.start_over = record.start_over;
  options.own_job = record.own_job;
  options.former_job = record.former_job;
  options.first_run = record.first_run;
  options.reported_save = record.reported_save;
  return options;
}

}  // namespace polder::remote
