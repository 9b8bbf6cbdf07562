#include "agent/outdated_jobs.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "agent/fingerprint.hpp"
#include "files/inputs/arguments.hpp"
#include "files/inputs/code/module_lists.hpp"
#include "files/inputs/code/modules.hpp"
#include "files/inputs/files/folder_digests.hpp"
#include "files/inputs/files/listings.hpp"
#include "files/inputs/files/side_files.hpp"
#include "files/inputs/ledger/ledger_log.hpp"
#include "files/inputs/versions.hpp"
#include "protocol/lifecycle/ownership.hpp"

namespace polder {
namespace {

using namespace inputs;

bool has_changed(const Ledger& ledger, const std::string& name, Contents& contents) {
  using enum Record::Kind;
  const Record& record = ledger.at(name);
  if (name.starts_with(kVersionsOf) && !record.written) return has_other_version(ledger, name);
  if (is_written(ledger, name) || record.kind == kUnread || record.kind == kListing) return false;
  // The rest of a small folder has records of its own.
  if (record.kind == kSmallFolder) return !std::filesystem::is_directory(name);
  if (record.is_listed()) return !Listings(ledger, name, contents).hold_all();
  if (name.starts_with(kModulesIn))
    return find_namesake(ledger, name.substr(kModulesIn.size())).has_value();
  if (record.kind == kState)
    return !ledger.contains(argument_of(name)) && has_changed_state(ledger, name);
  if (name.starts_with(kSideFileOf)) {
    const std::string file = name.substr(kSideFileOf.size());
    return !is_written(ledger, file) && (digest_of_side_files(file) != record.first.detail ||
                                         has_other_log(ledger, file, contents));
  }
  const bool has_moved = record.first.host == this_host() && record.first.search_path != 0 &&
                         record.first.place != place_of(name, record);
  if (record.first.path.empty())
    return (has_moved && is_script(name)) || digest_by_name(name, contents) != record.digest;
  if (has_moved && name.starts_with(kLibrary)) {
    if (const auto found = find_library(name.substr(kLibrary.size())))
      return contents.digest_of(*found) != record.digest;
  }
  // Another host may keep a library elsewhere.
  const std::optional<std::uint64_t> digest = contents.digest_of(record.first.path);
  return digest != record.digest && (digest || record.first.host == this_host());
}

LedgerLogs logs_after(std::uint64_t earlier_run, const std::filesystem::path& directory,
                      const DiskRecord& record) {
  return read_ledger_logs(directory, record.job, [&](std::uint64_t run) {
    return run > earlier_run && (run == record.run || record.link.descends_from(run));
  });
}

// Says what has changed, or that it cannot tell. `directory` is where the record lay.
std::optional<std::string> find_changed_input(const std::filesystem::path& directory,
                                              const DiskRecord& record,
                                              const std::vector<std::string>& program) try {
  const std::map<std::uint64_t, Ledger> logs = logs_after(0, directory, record).by_run;
  if (logs.empty()) return "there is no list of the files that it read";
  Ledger ledger;
  for (const auto& [run, log] : logs) {
    if (record.finished) ledger.clear();  // its last run knew all that it rests on
    overlay(ledger, log);
  }
  Contents contents;
  std::set<std::uint64_t> search_paths;
  for (const auto& [name, known] : ledger) {
    if (!record.finished && name.starts_with(kStateInLoopsOf))
      continue;  // it may have been waiting
    if (has_changed(ledger, name, contents)) return name + " has changed";
    if (known.first.search_path != 0 && known.first.host == this_host())
      search_paths.insert(known.first.search_path);
  }
  if (search_paths.empty() || search_paths.contains(search_path_of(program))) return std::nullopt;
  return "the search path of its modules has changed";
} catch (const std::runtime_error& error) {
  return error.what();
}

// Whether a version that was accepted after the save in `files` is gone again.
bool is_acceptance_undone(const std::filesystem::path& directory, const DiskRecord& record,
                          const std::vector<SaveFile>& files) try {
  std::optional<std::uint64_t> saved_in;
  for (const SaveFile& file : files) {
    if (file.job == record.job) saved_in = std::max(saved_in.value_or(0), file.run);
  }
  if (!saved_in) return false;
  Ledger ledger;
  for (const auto& [run, log] : logs_after(*saved_in, directory, record).by_run)
    overlay(ledger, log);
  Contents contents;
  return std::ranges::any_of(ledger, [&](const auto& one) {
    return one.second.accepted_in > *saved_in && !one.first.starts_with(kStateInLoopsOf) &&
           has_changed(ledger, one.first, contents);
  });
} catch (const std::runtime_error&) {
  return true;
}

// A program may write to the settings that it has read, and an edit of them still makes another
// job. The file of an option is left to the ledger in that case.
bool is_output_or_feed(const Ledger& ledger, const std::string& name, bool is_in_an_option) {
  if (!is_written(ledger, name) && !is_written(ledger, kStateOf + name)) return false;
  return is_in_an_option || !ledger.contains(name) ||
         (ledger.at(name).kind == Record::Kind::kUnread && is_written(ledger, kMakingOf + name));
}

// Reads the record's logs for what the plan must know before it looks at any input. A script or
// settings file that the job only writes or observes is no fact of it.
void heed_logs(Volunteer& self, const DiskRecord& record, const std::filesystem::path& directory,
               bool& is_damaged, const AgentOptions& options, Reporter& reporter) try {
  const LedgerLogs logs = logs_after(0, directory, record);
  is_damaged = !logs.damage.empty();
  if (is_damaged) reporter.say("a list of the job's inputs is not whole: " + logs.damage);
  if (options.settings.start_over ||
      difference(record.fingerprint, without_code(without_settings(self.fingerprint))))
    return;
  Names names;
  const Arguments arguments(options.program, names);
  std::erase_if(self.fingerprint, [&](const auto& fact) {
    const std::optional<std::string> file = file_of_fact(fact.first);
    const auto before = record.fingerprint.find(fact.first);
    if (!file || (before != record.fingerprint.end() && *before == fact)) return false;
    Ledger ledger;
    for (const auto& [run, log] : logs.by_run) overlay(ledger, log);
    return is_output_or_feed(ledger, names.of(*file), fact.first.ends_with(kInAnOption));
  });
} catch (const std::runtime_error&) {
  is_damaged = true;
}

// A job with a save goes on with the versions that it has read, and its workers find out if it
// cannot. Only its lines after that save may be outdated.
void mark_if_outdated(Volunteer& self, const DiskRecord& record, const std::vector<SaveFile>& files,
                      const std::filesystem::path& directory, const AgentOptions& options,
                      Reporter& reporter) {
  if (record.fingerprint.empty() || self.outdated.contains(record.job)) return;
  if (!record.finished && record.job_save > Superstep{}) {
    if (is_acceptance_undone(directory, record, files)) self.outdated.insert(record.job);
    return;
  }
  std::optional<std::string> change = difference(record.fingerprint, self.fingerprint);
  if (!change) change = find_changed_input(directory, record, options.program);
  if (!change) return;
  self.outdated.insert(record.job);
  if (record.finished)
    reporter.say(fmt::format("the job had finished, and runs again from its start: {}", *change));
}

}  // namespace

void mark_own_job_if_outdated(Volunteer& self, const AgentOptions& options, Reporter& reporter) {
  if (!self.record) return;
  heed_logs(self, *self.record, options.directory, self.has_damaged_ledger, options, reporter);
  mark_if_outdated(self, *self.record, self.files, options.directory, options, reporter);
}

void mark_archived_job_if_outdated(Volunteer& self, const AgentOptions& options,
                                   Reporter& reporter) {
  const std::optional<DiskRecord>& archived = self.archived.record;
  if (!archived) return;
  heed_logs(self, *archived, options.archive, self.archived.has_damaged_ledger, options, reporter);
  if (self.record && self.record->finished && self.record->run == archived->run &&
      !self.has_damaged_ledger)
    return;
  mark_if_outdated(self, *archived, self.archived.files, options.archive, options, reporter);
}

bool has_nothing_to_accept(const DiskRecord& record, const AgentOptions& options) {
  // It may have failed over an observed value, which the flag then takes afresh.
  if (record.has_failed && record.observes) return false;
  return (options.settings.accept_changed_program || options.settings.accept_changed_inputs) &&
         !find_changed_input(options.directory, record, options.program);
}

}  // namespace polder
