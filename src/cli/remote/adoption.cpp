#include "cli/remote/adoption.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <list>
#include <thread>

#include "agent/disk/lock.hpp"
#include "agent/signals.hpp"
#include "cli/launch/saved_disks.hpp"
#include "cli/remote/call.hpp"
#include "cli/remote/disk_claim.hpp"
#include "cli/remote/messages.hpp"
#include "cli/terminal.hpp"
#include "model/errors.hpp"

namespace polder::remote {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

constexpr Duration kLookGap = 10ms;
constexpr Duration kAnswerTime = 60s;
constexpr Duration kStragglerTime = 10s;  // once most hosts have answered

// A question to one host.
struct Inquiry {
  std::vector<std::string> command;
  unsigned calls = 0;
  std::optional<Call> call;
};

// Returns whether there is no more to wait for. A host that fails here fails again in the run,
// which says why.
bool pursue(Inquiry& inquiry, const Order& order, Survey& survey) try {
  if (!inquiry.call || inquiry.call->wire->is_closed()) {
    if (inquiry.calls++ == kCallsToStart) return true;
    inquiry.call.emplace(inquiry.command).wire->send(order);
  }
  inquiry.call->complaints->receive(0ms);
  const std::vector<std::string> answers = inquiry.call->wire->receive(0ms).messages;
  if (!answers.empty()) survey.add(decode<Survey>(answers.front()));
  return !answers.empty();
} catch (const std::runtime_error&) {
  return true;
}

Survey ask_hosts(const RunOptions& options, const Fleet& fleet) {
  std::list<Inquiry> open;
  for (const AgentSlot& slot : fleet.slots) {
    if (slot.place == 0) open.emplace_back().command = relay_command(options, fleet, slot.host);
  }
  const std::size_t hosts = open.size();
  const Order order{.scratch = fs::absolute(scratch_of(options)), .only_surveys = true};
  Survey survey;
  for (Time deadline = Time::clock::now() + kAnswerTime;
       !open.empty() && Time::clock::now() < deadline && !signals().ask_to_end();) {
    std::this_thread::sleep_for(kLookGap);
    open.remove_if([&](Inquiry& inquiry) { return pursue(inquiry, order, survey); });
    if (2 * open.size() < hosts) deadline = std::min(deadline, Time::clock::now() + kStragglerTime);
  }
  return survey;
}

// It could resume that job, at most with a change accepted.
bool has_same_command(const SeenJob& job, const RunOptions& options) {
  const Fingerprint now = command_of(options);
  const Circumstances ours = circumstances_of(options);
  const bool may_be_rebuilt =
      job.circumstances.program == ours.program || options.accept_changed_program;
  return !difference(job.record.fingerprint, may_be_rebuilt ? without_code(now) : now) &&
         (job.circumstances.program.empty() || job.circumstances.variables == ours.variables);
}

}  // namespace

Circumstances circumstances_of(const RunOptions& options) {
  std::map<std::string, std::string> variables;
  for (const std::string& name : options.variables) variables[name];
  variables["SLURM_ARRAY_TASK_ID"];
  for (auto& [name, value] : variables) {
    if (const char* text = std::getenv(name.c_str())) value = text;
  }
  return {fs::path(options.program.front()).filename(), fs::current_path(),
          digest_of(bytes_in(encode(variables).header)).front()};
}

std::optional<SeenJob> job_to_adopt(const Survey& survey, const RunOptions& options) {
  std::vector<SeenJob> saved;
  for (const auto& [key, job] : survey.jobs) {
    if (!survey.over.contains(job.record.job)) saved.push_back(job);
  }
  const auto own = std::ranges::find(saved, disk_owner(options), &SeenJob::owner);
  if (own != saved.end()) return *own;
  const auto is_from_here = [](const SeenJob& job) {
    return job.circumstances.working_directory == fs::current_path();
  };
  const auto noted = [&](const SeenJob& job) {
    return noted_job(directory_named(job.owner, options.scratch));
  };
  // A job that still has its --dir is at most in doubt, and only if it rests and nothing else
  // differs.
  std::erase_if(saved, [&](const SeenJob& job) {
    return !has_same_command(job, options) ||
           (noted(job) && (noted(job) != job.record.job || job.is_running || !is_from_here(job)));
  });
  if (saved.empty()) return std::nullopt;
  const SeenJob& job = saved.front();
  // Slurm passes on every variable, so any of them may make this another job.
  if (saved.size() == 1 && !noted(job) && !job.is_running && is_from_here(job) &&
      !options.host_file.empty() && job.record.voters.are_mostly_among(job.record.ids)) {
    return job;
  }
  std::string remedies;
  for (const SeenJob& one : saved) {
    remedies +=
        fmt::format("To resume it from superstep {}, give --dir {}. ", index(one.record.job_save),
                    directory_named(one.owner, options.scratch).string());
  }
  throw UsageError(fmt::format(
      "the hosts hold an unfinished job with this program, arguments and shape. {}That folder need "
      "not exist. To begin another job beside it, give another --scratch, or pass --start-over "
      "once",
      remedies));
}

void require_saved_job(const RunOptions& options, const Fleet& fleet) {
  const std::optional<SavedElsewhere> saved = saved_elsewhere(options, host_names(fleet));
  if (!saved || survey_disks(options).in_sight > 0) return;
  const Survey survey = ask_hosts(options, fleet);
  if (survey.hosts == 0 || survey.recorded.contains(saved->job) ||
      survey.recorded.contains(JobId{}) || survey.over.contains(saved->job) ||
      signals().ask_to_end()) {
    return;
  }
  throw UsageError(
      fmt::format("the job in {} was saved {}, and no host that answers has a part of it here. "
                  "Resume it as it ran, "
                  "or pass --start-over",
                  options.directory.string(), saved->where));
}

bool adopt_saved_job(const RunOptions& options, const Fleet& fleet) {
  if (!may_stand_in_for_another(options)) return false;
  const std::optional<SeenJob> job = job_to_adopt(ask_hosts(options, fleet), options);
  if (!job || signals().ask_to_end()) return false;
  claim_folder(options.directory, FolderUse::kJob);
  const DirectoryLock lock(options.directory);
  note_job(options, {job->record.job, static_cast<unsigned>(job->record.seat_count),
                     host_names(fleet), false, job->owner});
  if (job->owner == disk_owner(options)) return true;
  inherit_disks(options.scratch,
                {.owner = disk_owner(options), .job = job->record.job, .former_owner = job->owner});
  terminal().say(fmt::format(
      "the hosts hold this job's save at superstep {}, and its --dir {} is gone, so it goes on in "
      "{}",
      index(job->record.job_save), directory_named(job->owner, options.scratch).string(),
      options.directory.string()));
  return true;
}

}  // namespace polder::remote
