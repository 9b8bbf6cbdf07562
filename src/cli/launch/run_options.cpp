#include "cli/launch/run_options.hpp"

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <charconv>

#include "agent/host.hpp"
#include "cli/launch/host_list.hpp"
#include "cli/launch/network_choice.hpp"
#include "control/control.hpp"
#include "model/errors.hpp"
#include "os/net/address.hpp"

namespace polder {
namespace {

constexpr unsigned kMaxLocalMachines = 2048;
constexpr unsigned kMaxMachines = 1 << 20;

CLI::Validator between(double least, double most) {
  return {[=](const std::string& text) {
            char* end = nullptr;
            const double number = std::strtod(text.c_str(), &end);
            if (*end == '\0' && number >= least && number <= most) return std::string();
            return fmt::format("give a number from {} to {}, not '{}'", least, most, text);
          },
          ""};
}

void add_job_flags(CLI::App& app, RunOptions& options) {
  const auto add_seconds = [&](const char* flag, auto& value, Duration usual, const char* help) {
    app.add_option(flag, value, fmt::format("{} (default {})", help, seconds(usual)))
        ->type_name("SECONDS")
        ->check(between(0.05, 1e8));
  };
  app.option_defaults()->group("The job");
  app.add_option("--shape", options.shape, "Group sizes from the outside in: 4x6 is 4 pods of 6")
      ->type_name("SHAPE")
      ->required();
  app.add_option("--dir", options.directory, "Holds saves and history. Use it again to resume")
      ->type_name("DIR")
      ->required();
  app.add_option("--protect", options.protect, "off: no saves or logs, so any crash ends the job")
      ->type_name("on|off")
      ->check(CLI::IsMember({"on", "off"}).description(""));
  // It gets a job past the refusal of a file that no restart can go on with. It is off because such
  // a file may then lose or repeat bytes. Use it for scratch (journal/refusing-in-calm-runs.md).
  app.add_option("--unprotected", options.unprotected, "Files that are no results, as in '*.log'")
      ->type_name("GLOB")
      ->allow_extra_args(false);
  app.add_option("--replace-slow", options.replace_slow,
                 "off: no spare takes a slow machine's ranks")
      ->type_name("on|off")
      ->check(CLI::IsMember({"on", "off"}).description(""));
  app.add_option("--save-every", options.save_every, "Fix an interval, as in pod=1 or job=10")
      ->type_name("LEVEL=N")
      ->allow_extra_args(false)
      ->delimiter(',');
  app.add_option("--log-budget", options.log_budget_bytes,
                 "For each machine (default: 3 times its state, and 256MiB or more)")
      ->type_name("SIZE")
      ->transform(CLI::AsSizeValue(false).description(""));
  add_seconds("--cut-off-after", options.cut_off_seconds, Settings().cut_off,
              "How long a cut is waited out");
  add_seconds("--dead-after", options.dead_after_seconds, Settings().dead_after,
              "Silence that counts as a crash");
  app.add_option("--hung-after", options.hung_after_seconds,
                 "The least wait for a worker before it is tried elsewhere. 0: never")
      ->type_name("SECONDS")
      ->capture_default_str()
      ->check(between(0, 1e6));
  add_seconds("--crash-every", options.crash_gap_seconds, Settings().expected_crash_gap,
              "Expected, in the whole fleet");

  app.option_defaults()->group("Resuming");
  // The job outlasts a halt with nobody at hand. It is off because a halt's cause may need a
  // person, and a short cut then halts the job too. Turn it on for unattended runs
  // (journal/going-on-in-place.md).
  app.add_option("--resume-attempts", options.resume_attempts, "Resume by itself after a halt")
      ->type_name("N")
      ->check(between(0, 1e6));
  // Job saves outlive all the hosts' disks. It is off because it needs storage that all hosts
  // share. Turn it on where disks go with the allocation (journal/launching.md).
  app.add_option("--archive", options.archive, "Also keep job saves here, on shared storage")
      ->type_name("DIR");
  // Each of the next seven gets a job past one refusal. They are off because each gives up saved
  // work or a check against a wrong result, which only the user can judge. Turn one on when a
  // refusal names it. In journal/, see resuming-after-an-upgrade.md and one-version-of-inputs.md
  // for the two changes, resume-majority.md, kept-variables.md for an incomplete save, and
  // one-chain.md for the rest.
  app.add_flag("--start-over", options.start_over, "Ignore the saves in --dir");
  app.add_flag("--accept-changed-program", options.accept_changed_program,
               "Resume with a program that was rebuilt, as after an upgrade");
  app.add_flag("--accept-changed-inputs", options.accept_changed_inputs,
               "Resume with new versions of the settings and data files");
  app.add_flag("--without-majority", options.without_majority,
               "Resume although most machines are gone. Be sure that they are");
  app.add_flag("--accept-older-save", options.accept_older_save,
               "Resume from an older save if parts of the job save are lost");
  app.add_flag("--accept-incomplete-save", options.accept_incomplete_save,
               "Resume although the save lacks values. No result may need them");
  app.add_option("--resume-from", options.resume_from,
                 "Go on from this run, if the job has two histories")
      ->type_name("RUN")
      ->excludes("--start-over");
}

void add_machine_flags(CLI::App& app, RunOptions& options) {
  app.option_defaults()->group("Machines on this host");
  auto* local = app.add_option("--local", options.local, "Run N machines here (default 1)")
                    ->type_name("N")
                    ->check(between(1, kMaxLocalMachines));
  app.add_option("--spares", options.spares, "And this many spares")
      ->type_name("N")
      ->check(between(0, kMaxLocalMachines));
  // It shows how a job fares with fewer machines. It is off because the job then stays slower, so
  // turn it on only for such a trial (journal/recovery.md).
  app.add_flag("--no-respawn", options.no_respawn, "Do not start a lost machine again");

  app.option_defaults()->group("One machine of a cluster");
  app.add_option("--machines", options.machines, "How many the job needs. The rest are spares")
      ->type_name("N")
      ->check(between(1, kMaxMachines))
      ->excludes(local);
  app.add_option("--join", options.join, "A few of the machines, as in a,b,c. The same on all")
      ->type_name("HOST[:PORT]")
      ->allow_extra_args(false)
      ->delimiter(',')
      ->excludes(local);
  app.add_option("--key", options.key_file, "From `polder keygen`")->type_name("FILE");
  app.add_option("--address", options.address, "How others reach it (default: as routed to --join)")
      ->type_name("HOST");
  app.add_option(
         "--port", options.port,
         fmt::format("The first of its {} ports (default {})", kPortsPerAgent, kDefaultPort))
      ->type_name("PORT")
      ->check(between(1, 65536 - kPortsPerAgent));
  app.add_option("--domain", options.domain, "Its failure domain (default: its address)")
      ->type_name("NAME");
  app.add_option("--name", options.name, "In messages (default: its host name)")->type_name("NAME");
  // Machines reach the control store through others from the start, which spares the keepers. It is
  // off because it needs a list of all hosts. Turn it on for over 150 (journal/envoys.md).
  app.add_option("--peers", options.peer_file,
                 "Every machine's address, one a line. For large jobs")
      ->type_name("FILE")
      ->check(CLI::Validator(CLI::ExistingFile).description(""));
  // It chooses who is left over as a spare. It is off because machines are taken to be alike. Turn
  // it on for a slower one (journal/recovery.md has what spares gain).
  app.add_flag("--standby", options.standby, "Be a spare if the job can do without it");

  app.option_defaults()->group("");
  app.add_option("--job-dir", options.job_directory);
  app.add_option("--host-number", options.host_number);
  app.add_option("--block", options.block)->allow_extra_args(false)->delimiter(',');
  app.add_option("--hints", options.hints)->allow_extra_args(false)->delimiter(',');
  app.add_flag("--relaunched", options.is_relaunched);
  app.add_flag("--lone", options.lone);
  app.add_flag("--crowded", options.crowded);
  app.add_option("--overload", options.overload)->check(between(1, kMaxOverload));
  app.add_option_function<std::uint64_t>(
      "--own-job", [&options](std::uint64_t id) { options.own_job = JobId{id}; });
  app.add_option_function<std::uint64_t>(
      "--former-job", [&options](std::uint64_t id) { options.former_job = JobId{id}; });
  using Pair = std::pair<std::uint64_t, std::uint64_t>;
  app.add_option_function<Pair>("--first-run",
                                [&options](Pair run) {
                                  options.first_run = {JobId{run.first}, run.second};
                                })
      ->delimiter(',');
  app.add_option_function<Pair>(
         "--reported-save",
         [&options](Pair save) {
           options.reported_save = {JobId{save.first}, Superstep{save.second}};
         })
      ->delimiter(',');
  app.add_option("--watched-pods", options.watched_pods)->check(CLI::PositiveNumber);
}

void add_host_flags(CLI::App& app, RunOptions& options) {
  app.option_defaults()->group("Machines on other hosts, over ssh or in a Slurm allocation");
  app.add_option("--hosts", options.host_file, "One host a line. Not needed under Slurm")
      ->type_name("FILE")
      ->excludes("--local", "--join");
  app.add_option("--ssh", options.ssh, "As in 'ssh -p 2222' (default ssh)")
      ->type_name("COMMAND")
      ->needs("--hosts");
  app.add_option("--logins", options.logins,
                 "Log in to so many hosts, and from there to the rest (default 64). Under "
                 "Slurm, start so many steps (default: one for 64 nodes)")
      ->type_name("N")
      ->check(between(1, 1e6));
  app.add_option("--network", options.network, "For the job's traffic, as in ib0 or 10.2.0.0/16")
      ->type_name("INTERFACE|SUBNET")
      ->check(CLI::Validator(refusal_of_network, ""))
      ->excludes("--address", "--local");
  app.add_option("--scratch", options.scratch, "For saves, on each host (default: in --dir)")
      ->type_name("DIR");
  // Results reach the launcher with no shared storage. It is off because only the user knows the
  // folder. Turn it on if hosts write to their own disks (journal/results-by-position.md).
  app.add_option("--collect", options.collect, "Bring here what the program writes in this folder")
      ->type_name("DIR");
  app.add_option("--env", options.variables, "Pass this variable on to the hosts")
      ->type_name("NAME")
      ->allow_extra_args(false)
      ->delimiter(',');
}

void add_watching_flags(CLI::App& app, RunOptions& options) {
  app.option_defaults()->group("Watching");
  app.add_option("--page", options.page, "Status page and metrics (default: a free loopback port)")
      ->type_name("[HOST:]PORT|off");
  // These two show what holds a job up. They are off because their output grows with the fleet.
  // Turn them on to tune a program (journal/stencil-balance.md has an example).
  app.add_flag("--summary", options.summary, "At the end, say where the time went");
  app.add_option("--trace", options.trace_file, "Write the same as a Perfetto trace")
      ->type_name("FILE");
}

std::optional<std::uint64_t> parse_number(std::string_view text) {
  std::uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return number;
}

std::pair<Level, std::uint64_t> parse_interval(std::string_view text, const Shape& shape) {
  const std::size_t equals = text.find('=');
  const std::string_view name = text.substr(0, equals);
  const auto interval = parse_number(text.substr(equals + 1));
  auto level = parse_number(name);
  if (name == "job") level = index(kJobLevel);
  if (name == "pod") level = index(shape.pod_level());
  if (equals == text.npos || !level || *level >= shape.depth() || interval.value_or(0) == 0) {
    throw UsageError(fmt::format(
        "bad --save-every '{}': give job, pod or a level from 0 to {}, and a number of supersteps, "
        "as in pod=100",
        text, shape.depth() - 1));
  }
  return {static_cast<Level>(*level), *interval};
}

Duration from_seconds(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

void check_form(const RunOptions& options) {
  if (options.program.empty()) throw UsageError("name the program last, as in `-- ./model`");
  if (!options.archive.empty() && options.protect == "off") {
    throw UsageError("with --protect off there are no saves for --archive to keep");
  }
  if (launches_remotely(options)) {
    if (options.key_file.empty() && options.address.empty() && options.domain.empty()) return;
    throw UsageError(
        "--key, --address and --domain need --join. A launcher takes --network, and `domain=NAME` "
        "in its host file");
  }
  if (!options.join.empty() && !(options.collect.empty() && options.scratch.empty())) {
    throw UsageError("--collect and --scratch need --hosts or Slurm, and do not go with --join");
  }
  if (launches_locally(options)) {
    if (options.machines > 1) {
      throw UsageError(
          "--machines needs --join and --key, or --hosts. For machines on this host, use --local");
    }
    if (options.local <= 1 && options.spares > 0) {
      throw UsageError(
          "a job of one machine cannot use spares. Give --local 3 or more for each pod");
    }
    return;
  }
  if (options.machines == 0) throw UsageError("--join needs --machines: how many the job runs on");
  if (options.key_file.empty()) {
    throw UsageError("--join needs --key. Make one with `polder keygen FILE`, for all machines");
  }
  if (options.spares > 0 || options.no_respawn) {
    throw UsageError(
        "--spares and --no-respawn need --local. In a cluster, those beyond --machines are spares");
  }
}

}  // namespace

void add_run_flags(CLI::App& command, RunOptions& options) {
  add_job_flags(command, options);
  add_machine_flags(command, options);
  add_host_flags(command, options);
  add_watching_flags(command, options);
}

bool launches_locally(const RunOptions& options) {
  return !options.job_directory && !launches_remotely(options) &&
         (options.join.empty() || options.machines == 1);
}

bool launches_remotely(const RunOptions& options) {
  if (options.job_directory || options.local > 0 || !options.join.empty()) return false;
  const char* nodes = std::getenv("SLURM_JOB_NUM_NODES");
  return !options.host_file.empty() || (nodes && parse_number(nodes) > 1U) ||
         std::getenv("SLURM_JOB_NODELIST_HET_GROUP_1") != nullptr;
}

std::size_t workers_on_host(const RunOptions& options, const Settings& settings) {
  const std::size_t ranks = settings.shape.rank_count();
  const bool launches = launches_locally(options) || launches_remotely(options);
  return launches ? ranks : (ranks + settings.machines - 1) / settings.machines;
}

const std::filesystem::path& scratch_of(const RunOptions& options) {
  return options.scratch.empty() ? options.directory : options.scratch;
}

std::size_t founders_for(const Settings& settings) {
  constexpr std::size_t kFounders = 3;
  return settings.lone || settings.machines < kFounders ? 1 : kFounders;
}

Settings settings_of(const RunOptions& options) {
  check_form(options);
  Settings settings{.shape = Shape::parse(options.shape),
                    .machines = std::max({options.local, options.machines, 1U}),
                    .protect = options.protect == "on",
                    .log_budget_bytes = options.log_budget_bytes,
                    .cut_off = from_seconds(options.cut_off_seconds),
                    .expected_crash_gap = from_seconds(options.crash_gap_seconds),
                    .start_over = options.start_over,
                    .accept_changed_program = options.accept_changed_program,
                    .accept_changed_inputs = options.accept_changed_inputs,
                    .without_majority = options.without_majority,
                    .accept_older_save = options.accept_older_save,
                    .accept_incomplete_save = options.accept_incomplete_save,
                    .resume_from = options.resume_from,
                    .own_job = options.own_job,
                    .former_job = options.former_job,
                    .first_run = options.first_run,
                    .reported_save = options.reported_save,
                    .watched_pods = options.watched_pods};
  settings.hung_after = from_seconds(options.hung_after_seconds);
  if (options.hung_after_seconds == 0) settings.hung_after.reset();
  settings.resumes_by_itself = options.is_relaunched;
  // Machines that share a host are as fast as each other.
  if (options.replace_slow == "off" || launches_locally(options)) settings.slow_after.reset();
  settings.lone = options.lone || settings.machines == 1;
  if (settings.lone) settings.machines = settings.shape.pod_count();
  if (launches_locally(options) && settings.machines > kMaxLocalMachines) {
    throw UsageError(fmt::format("one host runs at most {} pods", kMaxLocalMachines));
  }
  settings.crowded = options.crowded || workers_on_host(options, settings) > usable_cores();
  settings.overload = launches_locally(options)
                          ? std::max(overload_of(settings.shape.rank_count(), usable_cores()),
                                     overload_by_agents(settings.lone ? 1 : settings.machines))
                          : options.overload;
  // While thousands of processes start or exit, the kernel keeps some cores for most of a second.
  settings.dead_after = options.dead_after_seconds ? from_seconds(*options.dead_after_seconds)
                                                   : settings.dead_after * settings.overload;
  for (const std::string& text : options.save_every) {
    const auto [level, interval] = parse_interval(text, settings.shape);
    std::uint64_t& fixed = settings.save_every.try_emplace(level, interval).first->second;
    fixed = std::min(fixed, interval);  // in a job of one pod, `job` and `pod` are one level
  }
  check(settings);
  return settings;
}

AgentOptions agent_options_of(const RunOptions& options) {
  const Settings settings = settings_of(options);
  const std::string host = !options.network.empty()  ? own_ip_on(options.network)
                           : options.address.empty() ? ip_towards(options.join)
                                                     : options.address;
  Member member{.name = options.name,
                .address = format_address({host, options.port.value_or(kDefaultPort)}),
                .domain = options.domain.empty() ? host : options.domain};
  if (!parse_address(member.address)) {
    throw UsageError(fmt::format("bad --address '{}': give a host name or an IP address", host));
  }
  if (member.name.empty()) {
    member.name = options.port ? fmt::format("{}:{}", host_name(), *options.port) : host_name();
  }
  AgentOptions agent{settings,
                     options.program,
                     member,
                     options.standby,
                     options.join,
                     options.hints,
                     options.key_file,
                     options.directory,
                     options.job_directory,
                     options.resume_attempts,
                     options.archive,
                     options.unprotected};
  place_among_hosts(agent, options);
  return agent;
}

std::vector<std::string> flags_for(const Settings& settings) {
  std::vector<std::string> flags{
      "--shape=" + settings.shape.text(),
      fmt::format("--machines={}", settings.machines),
      fmt::format("--protect={}", settings.protect ? "on" : "off"),
      fmt::format("--replace-slow={}", settings.slow_after ? "on" : "off"),
      fmt::format("--cut-off-after={}", seconds(settings.cut_off)),
      fmt::format("--dead-after={}", seconds(settings.dead_after)),
      fmt::format("--hung-after={}", seconds(settings.hung_after.value_or(Duration()))),
      fmt::format("--crash-every={}", seconds(settings.expected_crash_gap))};
  for (const auto& [level, interval] : settings.save_every) {
    flags.push_back(fmt::format("--save-every={}={}", index(level), interval));
  }
  if (const auto budget = settings.log_budget_bytes)
    flags.push_back(fmt::format("--log-budget={}", *budget));
  if (settings.start_over) flags.emplace_back("--start-over");
  if (settings.accept_changed_program) flags.emplace_back("--accept-changed-program");
  if (settings.accept_changed_inputs) flags.emplace_back("--accept-changed-inputs");
  if (settings.without_majority) flags.emplace_back("--without-majority");
  if (settings.accept_older_save) flags.emplace_back("--accept-older-save");
  if (settings.accept_incomplete_save) flags.emplace_back("--accept-incomplete-save");
  if (!settings.resume_from.empty()) flags.push_back("--resume-from=" + settings.resume_from);
  if (const auto job = settings.own_job) flags.push_back(fmt::format("--own-job={}", index(*job)));
  if (const auto job = settings.former_job)
    flags.push_back(fmt::format("--former-job={}", index(*job)));
  if (const auto run = settings.first_run)
    flags.push_back(fmt::format("--first-run={},{}", index(run->first), run->second));
  if (const auto save = settings.reported_save)
    flags.push_back(fmt::format("--reported-save={},{}", index(save->first), index(save->second)));
  if (settings.resumes_by_itself) flags.emplace_back("--relaunched");
  if (settings.lone) flags.emplace_back("--lone");
  if (settings.crowded) flags.emplace_back("--crowded");
  if (settings.overload > 1) flags.push_back(fmt::format("--overload={}", settings.overload));
  if (const auto pods = settings.watched_pods)
    flags.push_back(fmt::format("--watched-pods={}", *pods));
  return flags;
}

}  // namespace polder
