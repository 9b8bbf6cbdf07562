#include "cli/remote/results/launcher_results.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <condition_variable>

#include "cli/remote/results/coverage.hpp"
#include "cli/remote/results/from_0_3.hpp"
#include "cli/remote/results/marks.hpp"
#include "cli/remote/results/relay_results.hpp"
#include "files/results/books.hpp"

namespace polder::remote {
namespace {

namespace fs = std::filesystem;
using namespace results;

constexpr const char* kLaunchFile = ".polder-collecting";      // in --dir
constexpr const char* kStaysFile = ".polder-collected-stays";  // there too
constexpr const char* kWaiverFile = "do-without";
constexpr std::chrono::seconds kHoldTime{30};  // at least, of a file that a copy has displaced

using Launch = std::pair<std::string, JobRun>;
using FoundStays = std::pair<std::string, std::vector<Stay>>;  // after the manifest's directory

constexpr const char* kAnyFolder = "any";

// Each has an empty file for each run. Those of kAnyFolder end in the key of the run's own folder.
std::vector<fs::path> lists_of_runs(const fs::path& directory, const fs::path& archive,
                                    std::string_view key, JobId job) {
  const fs::path list = fmt::format(".polder-collected-runs/{}-{}", hex_name(index(job)), key);
  std::vector<fs::path> lists{directory / list};
  if (!archive.empty()) lists.push_back(archive / list);
  return lists;
}

void add_to(const std::vector<fs::path>& lists, const std::string& name) {
  for (const fs::path& list : lists) {
    try {
      if (fs::exists(list / name)) continue;
      create_directories_durably(list);
      write_durably(list / name, "");
      forget_old_entries(list.parent_path());
    } catch (const std::system_error&) {
      continue;
    }
  }
}

bool is_interim(const fs::path& folder, const fs::path& name) {
  return stamp_of(folder / *name.begin() / ".until-finished").has_value();
}

// The run that has finished the job, and those that it went on from.
std::set<std::uint64_t> chain_of(const std::vector<Stay>& stays, const LauncherManifest& manifest) {
  std::uint64_t last = 0;
  for (const Stay& stay : stays) {
    if (!manifest.is_abandoned(stay.run)) last = std::max(last, stay.run);
  }
  std::set<std::uint64_t> chain{last};
  for (const Stay& stay : stays) {
    if (stay.run == last) chain.insert(stay.ancestors.begin(), stay.ancestors.end());
  }
  return chain;
}

// A program that removes the launcher's folder has no more use for what was in it, so the stays
// that the last launch found there still count. If anybody else removes it, their loss must show.
void restore_stays(const fs::path& directory, const LauncherManifest& manifest) {
  const auto found = load<FoundStays>(directory / kStaysFile);
  if (!found || found->first != manifest.directory()) return;
  std::set<MachineId> earlier;
  for (const Stay& stay : found->second) earlier.insert(stay.machine);
  const auto has_removed_them = [&](const Stay& stay) {
    return stay.has_removed_books && !earlier.contains(stay.machine);
  };
  if (std::ranges::none_of(manifest.stays(), has_removed_them)) return;
  for (const Stay& stay : found->second) manifest.add(stay);
}

void settle_old_replacements(const std::stop_token& stop, const fs::path& folder) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  while (!stop.stop_requested()) {
    const std::vector<Replacement> old = unsettled_replacements(folder);
    std::condition_variable_any().wait_for(lock, stop, kHoldTime, [] { return false; });
    for (const Replacement& replacement : old) {
      try {
        if (!stop.stop_requested()) LauncherManifest(folder, {}).settle(replacement);
      } catch (const std::runtime_error&) {
        continue;  // its job tries again in the end, and says what fails
      }
    }
  }
}

std::string first_of(const std::set<std::string>& names, const fs::path& folder) {
  return (folder / *names.begin()).string() +
         (names.size() > 1 ? fmt::format(" and {} more", names.size() - 1) : "");
}

}  // namespace

std::optional<JobRun> job_of_launch(const fs::path& directory, const std::string& launch) {
  const std::optional<Launch> noted = load<Launch>(directory / kLaunchFile);
  return noted && noted->first == launch ? std::optional(noted->second) : std::nullopt;
}

void note_run_apart(const fs::path& directory, const fs::path& archive, const fs::path& collect,
                    JobRun job) {
  add_to(lists_of_runs(directory, archive, key_of_folder(collect), job.job), hex_name(job.run));
}

void note_run(const RunOptions& options, JobRun job) {
  const std::string key = options.collect.empty() ? "none" : key_of_folder(options.collect);
  add_to(lists_of_runs(options.directory, options.archive, kAnyFolder, job.job),
         fmt::format("{}-{}", hex_name(job.run), key));
}

LauncherResults::LauncherResults(const RunOptions& options, std::string launch)
    : options_(options), launch_(std::move(launch)) {
  forget_old_entries(LauncherManifest::jobs_in(options.collect));
  from_0_3::import_copies(options.directory, options.collect);
  keep_stays();
  settling_ = std::jthread(settle_old_replacements, options.collect);
}

void LauncherResults::keep_stays() const try {
  const std::optional<Launch> last = load<Launch>(options_.directory / kLaunchFile);
  if (!last) return;
  const JobRun job{last->second.job};  // with its run, any later one would count as given up
  const LauncherManifest manifest(options_.collect, job);
  if (runs_apart(job, manifest.stays()).empty()) return;
  manifest.enter_inbox();
  restore_stays(options_.directory, manifest);
  store(options_.directory / kStaysFile, FoundStays{manifest.directory(), manifest.stays()});
} catch (const std::runtime_error&) {
  ::unlink((options_.directory / kStaysFile).c_str());  // at worst, their hosts seem to owe files
}

void LauncherResults::follow(const JobStatus& status) try {
  for (auto machine = status.machines.begin(); !job_ && machine != status.machines.end();
       ++machine) {
    job_ = job_in(machine->report);
    if (job_) post(options_.directory / kLaunchFile, Launch{launch_, *job_});
  }
} catch (const std::system_error&) {
  return;  // most stand-ins hear it from their agents
}

std::set<std::uint64_t> LauncherResults::runs_apart(JobRun job,
                                                    const std::vector<Stay>& stays) const {
  std::set<std::uint64_t> runs;
  const std::string own = key_of_folder(options_.collect);
  // Nobody has looked whether the hosts of a run that did not collect this folder shared it.
  for (const char* key : {own.c_str(), kAnyFolder}) {
    for (const fs::path& list : lists_of_runs(options_.directory, options_.archive, key, job.job)) {
      for (const fs::path& run : posted_in(list)) {
        if (!run.native().ends_with(own))
          runs.insert(std::strtoull(run.filename().c_str(), nullptr, 16));
      }
    }
  }
  for (const Stay& stay : stays) runs.insert(stay.run);
  const LauncherManifest manifest(options_.collect, job);
  std::erase_if(runs, [&](std::uint64_t run) { return run == 0 || manifest.is_abandoned(run); });
  return runs;
}

std::string LauncherResults::find_fault() const try {
  if (!job_) return "";
  const fs::path& folder = options_.collect;
  const LauncherManifest manifest(folder, *job_);
  // Before the stays of the hosts that share the folder are entered.
  const std::set<std::uint64_t> runs = runs_apart(*job_, manifest.stays());
  if (!runs.empty()) manifest.enter_inbox();
  restore_stays(options_.directory, manifest);
  const std::vector<Stay> stays = manifest.stays();
  std::set<std::string> owing = hosts_that_owe(Shape::parse(options_.shape), runs, stays);
  owing.merge(from_0_3::hosts_in_debt(options_.directory, folder, job_->job, stays));

  const std::set<std::uint64_t> chain = chain_of(stays, manifest);
  std::set<std::string> lost;
  std::set<std::string> changed;
  std::set<std::string> raced;
  std::set<std::string> overwritten;
  for (const std::string& name : manifest.names()) {
    if (is_interim(folder, name)) continue;
    manifest.change(name, [&](const NameSlot& slot) {
      const Version* const winner = slot.history.winner();
      if (std::ranges::count(slot.history.leaders, Entry::State::kChanged, &Version::state) > 0)
        return void(changed.insert(name));
      if (!winner || (winner->folder == Version::kInPlace && !slot.file)) return;
      const Finding finding = slot.history.judge(slot.file);
      if (finding != Finding::kCurrent && finding != Finding::kEdited) {
        owing.insert(winner->host);
        if (winner->state == Entry::State::kLost) lost.insert(name);
      }
      if (slot.history.has_race()) raced.insert(name);
      if (slot.history.is_overwritten(chain)) overwritten.insert(name);
    });
  }
  std::set<std::string> strays;
  for (const Replacement& replacement : unsettled_replacements(folder)) {
    if (replacement.job != job_->job) continue;
    for (const fs::path& stray : manifest.settle(replacement)) strays.insert(stray);
  }
  const fs::path waiver = manifest.directory() / kWaiverFile;
  if (!owing.empty() && !fs::exists(waiver)) {
    fs::create_directories(manifest.directory());
    const std::string loss =
        lost.empty() ? ""
                     : first_of(lost, folder) + " was changed or removed there by somebody else. ";
    return fmt::format(
        "some of its results may still be in {} on {}. {}The same command fetches them from a host "
        "that is back. To do without them, create the file {}",
        folder.string(), fmt::join(owing, ", "), loss, waiver.string());
  }
  if (!changed.empty() && !fs::exists(waiver)) {
    fs::create_directories(manifest.directory());
    return fmt::format(
        "{} was changed on its host, and the job was not seen to do that. The last copy from "
        "before keeps the name, and the changed one lies beside it as .polder-changed-N-{}. If a "
        "static program wrote it, call publish() afterwards. To take the folder as it is, create "
        "the file {}",
        first_of(changed, folder), fs::path(*changed.begin()).filename().string(), waiver.string());
  }
  if (!overwritten.empty() && !fs::exists(waiver)) {
    return fmt::format(
        "a history that was given up has overwritten {}. Pass --start-over to compute them again. "
        "To take them as they are, create the file {}",
        first_of(overwritten, folder), waiver.string());
  }
  if (!strays.empty()) {
    return fmt::format(
        "something wrote to a result just as another host's copy replaced it. Its bytes are in {}. "
        "Move or remove that, and run the same command again",
        first_of(strays, ""));
  }
  if (raced.empty()) return "";
  return fmt::format(
      "hosts wrote different bytes to {} with no boundary between them. The other versions lie "
      "beside it as .polder-raced-N-{}. Let one rank write a file in a superstep, and call "
      "publish() for one that a static program writes",
      first_of(raced, folder), fs::path(*raced.begin()).filename().string());
} catch (const std::runtime_error& error) {
  return fmt::format("its results could not be checked: {}", error.what());
}

void LauncherResults::remove_interim_folders() const try {
  if (!job_) return;
  const fs::path& folder = options_.collect;
  const LauncherManifest manifest(folder, *job_);
  for (const std::string& name : manifest.names()) {
    if (!is_interim(folder, name)) continue;
    manifest.change(name, [](NameSlot& slot) {
      for (Version& leader : slot.history.leaders) leader.state = Entry::State::kRemoved;
    });
  }
  for (const fs::path& entry : list_directory(folder)) {
    if (is_interim(folder, entry.filename())) fs::remove_all(entry);
  }
  // A job that has only ever written straight into the folder leaves no books there.
  if (!runs_apart(*job_, manifest.stays()).empty() || fs::exists(manifest.directory() / "stays"))
    return;
  fs::remove_all(manifest.directory());
  std::error_code not_empty;
  for (const fs::path& outer : {LauncherManifest::jobs_in(folder), books_in(folder)})
    fs::remove(outer, not_empty);
} catch (const std::runtime_error&) {
  return;  // the results are whole either way
}

}  // namespace polder::remote
