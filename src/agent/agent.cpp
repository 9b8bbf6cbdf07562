#include "agent/agent.hpp"

#include <fmt/core.h>

#include <random>

#include "agent/disk/save_folder.hpp"
#include "agent/disk/sickness_file.hpp"
#include "agent/driver.hpp"
#include "agent/fingerprint.hpp"
#include "agent/host.hpp"
#include "agent/signals.hpp"
#include "model/errors.hpp"
#include "os/ipc/shared_memory.hpp"
#include "protocol/lifecycle/going_back.hpp"
#include "protocol/lifecycle/ownership.hpp"

namespace polder {
namespace {

MachineId random_id() {
  std::random_device device;
  return MachineId{std::uniform_int_distribution<std::uint64_t>(1)(device)};
}

std::optional<Ending> volunteer_until_the_end(AgentOptions options, Reporter& reporter) {
  const Fingerprint fingerprint = fingerprint_of(options.program, options.settings);
  std::optional<CpuProbe> cpu_probe;
  if (options.settings.slow_after && options.settings.protect) cpu_probe.emplace();
  std::optional<Eviction> evicted;
  std::optional<std::uint64_t> own_run;
  // Whoever starts an agent by hand may have mended its machine.
  Quarantine quarantine =
      options.settings.first_run ? recall_quarantine(options.directory) : Quarantine();
  keep_quarantine(options.directory, quarantine);
  const bool is_relaunched = options.settings.resumes_by_itself;
  while (true) {
    options.settings.resumes_by_itself = is_relaunched || options.resume_attempts > 0;
    Volunteer self{.member = options.member,
                   .standby = options.standby || evicted,
                   .fingerprint = fingerprint,
                   .own_run = own_run};
    self.member.id = random_id();
    self.exclusion = quarantine.exclusion(Time::clock::now());
    const bool was_sick = self.exclusion.has_value();
    self.host_number = options.host_number;
    self.memory_bytes = available_memory_bytes();
    Driver driver(options, std::move(self), evicted, reporter, cpu_probe ? &*cpu_probe : nullptr);
    std::optional<Ending> ending = driver.run();
    if (signals().stop && !signals().terminate && !ending) {
      return Ending{Outcome::kUnknown,
                    "this machine was replaced before its stop reached the others"};
    }
    if (signals().ask_to_end()) return ending;
    const bool has_ended =
        driver.job() && ending && ending->outcome == Outcome::kHalted && !ending->was_alone;
    if (has_ended || driver.was_abandoned()) options.ended_stores.insert(driver.store());
    if (was_sick && !driver.was_seated()) quarantine.note_idleness(Time::clock::now());
    if (driver.was_abandoned()) continue;

    if (const std::optional<JobId> job = driver.job()) {
      options.settings.own_job = job;
      // An attempt that has only led back into the same run was no resume.
      if (own_run == driver.run_id() && !evicted &&
          !(ending && ending->outcome == Outcome::kUnknown))
        ++options.resume_attempts;
      own_run = driver.run_id();
      if (!options.settings.first_run) options.settings.first_run = {*job, *own_run};
    }
    evicted = ending ? std::nullopt : std::optional(driver.eviction());
    quarantine.note_exit(driver.sickness(), evicted.has_value(), Time::clock::now());
    if (was_sick || quarantine.exclusion(Time::clock::now()))
      keep_quarantine(options.directory, quarantine);
    if (evicted) {
      reporter.say(fmt::format("{} was replaced, and returns as a spare", options.member.name));
      options.hints = driver.peers();
    } else if (resumes_at_once(*ending) && !options.job_directory) {  // or its launcher does it
      reporter.say(ending->reason);
      options.is_resume_attempt = true;
    } else if (is_resumable(*ending) && options.resume_attempts > 0) {
      reporter.say(fmt::format(
          "{}{}. Resuming", ending->outcome == Outcome::kHalted ? "halted: " : "", ending->reason));
      --options.resume_attempts;
      options.is_resume_attempt = true;
    } else {
      return ending;
    }
  }
}

// Call while handling an exception. A resume may well do better, and so may another machine.
Ending ending_by_exception(const AgentOptions& options) {
  const std::string& machine = options.member.name;
  const bool has_peers = options.settings.protect && !options.settings.lone;
  const Outcome without_memory = has_peers ? Outcome::kHalted : Outcome::kFailed;
  try {
    throw;
  } catch (const PortUnavailable& error) {
    return {.outcome = Outcome::kRefused, .reason = error.what(), .was_alone = true};
  } catch (const UsageError& error) {
    return {Outcome::kRefused, error.what()};
  } catch (const std::bad_alloc&) {
    return {without_memory, machine +
                                " ran out of memory. Use more machines, or a smaller problem" +
                                describe_memory_limits()};
  } catch (const std::system_error& error) {
    const bool lacks_memory = error.code() == std::errc::not_enough_memory;
    return {lacks_memory ? without_memory : Outcome::kHalted, machine + ": " + error.what()};
  }
}

// The disk outlasts the agent, and so may the job. A launcher hears the other machines too.
void add_what_is_left(Ending& halt, const AgentOptions& options) {
  halt.job_save = job_save_known_to(
      {.record = read_record(options.directory).record, .start_over = options.settings.start_over});
  if (options.job_directory || options.settings.machines == 1) return;
  halt.was_alone = true;
  if (halt.job_save == Superstep{}) halt.outcome = Outcome::kUnknown;
}

}  // namespace

std::optional<Ending> run_agent(const AgentOptions& options) {
  Reporter reporter(options);
  try {
    return volunteer_until_the_end(options, reporter);
  } catch (const std::exception&) {
    Ending ending = ending_by_exception(options);
    if (ending.outcome == Outcome::kHalted) add_what_is_left(ending, options);
    reporter.publish({.shape = options.settings.shape,
                      .member = options.member,
                      .left = true,
                      .ending = ending});
    return ending;
  }
}

}  // namespace polder
