#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "cli/commands.hpp"
#include "cli/drill/check.hpp"
#include "cli/drill/drill.hpp"
#include "cli/frame_names.hpp"
#include "cli/launch/run.hpp"
#include "cli/path_options.hpp"
#include "cli/remote/added_hosts.hpp"
#include "cli/remote/transport/hub.hpp"
#include "cli/remote/transport/porter.hpp"
#include "cli/remote/transport/relay.hpp"
#include "cli/remote/transport/slurm_trunk.hpp"
#include "cli/remote/transport/stand_in.hpp"
#include "cli/remote/transport/trunk.hpp"
#include "cli/terminal.hpp"
#include "model/errors.hpp"
#include "os/descriptor.hpp"
#include "os/files/line_sink.hpp"
#include "os/net/job_key.hpp"
#include "os/process/fuse.hpp"

namespace polder {
namespace {

constexpr const char* kExamples = R"(Examples:
  polder run --shape 4x6 --local 12 --spares 2 --dir job -- ./model input.toml
      4 pods of 6 workers, on 14 machines that all live on this host
  polder run --shape 16x8 --hosts hosts.txt --collect results --dir job -- ./model --out results
      over ssh. Inside a Slurm allocation, leave out --hosts
  polder keygen job.key
  polder run --shape 64x64 --machines 256 --join a,b,c --key job.key --dir /scratch/job -- ./model
      the same command on every machine of a cluster
  polder status --dir job
  polder stop --dir job
      saves and halts; the same `polder run` then resumes

Exit status: 0 finished, 1 the program failed, 2 bad usage, 75 halted and can be resumed.)";

void add_directory(CLI::App& command, std::filesystem::path& directory) {
  command.add_option("--dir", directory, "The --dir of `polder run`")->type_name("DIR")->required();
}

int dispatch(int count, char** words) {
  CLI::App app("Runs bulk-synchronous programs on machines that pause and crash.", "polder");
  app.set_version_flag("--version", "polder " POLDER_VERSION);
  app.footer(kExamples)->require_subcommand(0, 1);
  app.get_formatter()->column_width(34);

  RunOptions run_options;
  CLI::App& run = *app.add_subcommand(
      "run", "Start, resume or join a job: polder run OPTIONS -- PROGRAM [ARGS]");
  add_run_flags(run, run_options);

  std::filesystem::path path;
  bool as_json = false;
  std::string page;
  CLI::App& status = *app.add_subcommand("status", "Show how a job is doing, or how it ended");
  add_directory(status, path);
  status.add_flag("--json", as_json, "Print JSON");
  bool asks_why = false;
  status.add_flag("--why", asks_why, "Say only which machine the job waits for, and for what");
  double every = 0;
  CLI::Option* const follows =
      status.add_option("--every", every, "Show it again at this interval, until Ctrl-C")
          ->type_name("SECONDS")
          ->check(CLI::Range(0.001, 86400.0));
  status.add_option("--page", page, "Serve the status page until Ctrl-C")
      ->type_name("[HOST:]PORT")
      ->excludes(follows);

  CLI::App& stop = *app.add_subcommand("stop", "Save a job and halt it");
  add_directory(stop, path);
  bool finishes = false;
  stop.add_flag("--finish", finishes, "Instead, ask the program to end now, with its results");

  std::string machine;
  CLI::App& drain = *app.add_subcommand("drain", "Move a machine's ranks away, with no rollback");
  add_directory(drain, path);
  drain.add_option("machine", machine, "Which machine of a --local job, as in m3");

  std::uint32_t rank = 0;
  CLI::App& stack = *app.add_subcommand("stack", "Show where a worker's threads are");
  add_directory(stack, path);
  stack.add_option("rank", rank, "The worker's rank")->required();

  CLI::App& attach = *app.add_subcommand("attach", "Take up a job whose launcher was lost");
  add_directory(attach, path);
  attach.add_option("--page", page, "As for `polder run` (default: the launcher's)")
      ->type_name("[HOST:]PORT|off");

  std::vector<std::string> hosts;
  CLI::App& add_hosts = *app.add_subcommand("add-hosts", "Give a running job more spares");
  add_directory(add_hosts, path);
  add_hosts.add_option("host", hosts, "As in a host file: node7 ann@node8 domain=rack2")
      ->required();

  DrillOptions drill_options;
  CLI::App& drill =
      *app.add_subcommand("drill", "Put a job through faults, and compare its result");
  add_drill_flags(drill, drill_options);

  CheckOptions check_options;
  CLI::App& check = *app.add_subcommand("check", "Find hidden state and non-determinism");
  add_check_flags(check, check_options);

  CLI::App& keygen = *app.add_subcommand("keygen", "Make the key that a job's machines share");
  keygen.add_option("file,--key", path, "Where to write it")->type_name("FILE")->required();

  // The parts of a launcher's connection to a machine on another host.
  CLI::App& stand_in = *app.add_subcommand("stand-in")->group("");
  std::vector<std::filesystem::path> folders;
  stand_in.add_option("--dir", folders)->required();
  CLI::App& trunk = *app.add_subcommand("trunk")->group("");
  CLI::App& hub = *app.add_subcommand("hub")->group("");
  CLI::App& slurm_trunk = *app.add_subcommand("slurm-trunk")->group("");
  std::string block;
  slurm_trunk.add_option("block", block)->required();
  CLI::App& porter = *app.add_subcommand("porter")->group("");
  CLI::App& relay = *app.add_subcommand("relay")->group("");
  CLI::App& name_frames = *app.add_subcommand("name-frames")->group("");
  CLI::App& fuse = *app.add_subcommand("fuse")->group("");  // of an agent

  // What follows `--` is the program's, word for word, so the parser never sees it.
  char** const end = words + count;
  char** const dashes = std::find(words, end, std::string_view("--"));
  if (dashes != end) run_options.program.assign(dashes + 1, end);
  drill_options.trial.program = check_options.trial.program = run_options.program;
  refuse_addresses_as_paths(app);
  try {
    app.parse(static_cast<int>(dashes - words), words);
  } catch (const CLI::Success& request) {
    return app.exit(request);
  } catch (const CLI::ParseError& error) {
    const auto chosen = app.get_subcommands();
    throw UsageError(fmt::format(
        "{}.{} See `polder {}--help`", error.what(),
        (run || drill || check) && dashes == end ? " The program comes last, after `--`." : "",
        chosen.empty() ? "" : chosen.front()->get_name() + " "));
  }

  if (run) {
    run_options.command_line.assign(words + 2, dashes);
    return run_job(run_options);
  }
  if (attach) return attach_job(path, page);
  if (add_hosts) return remote::add_hosts(path, hosts);
  const StatusForm form = as_json    ? StatusForm::kJson
                          : asks_why ? StatusForm::kWhy
                                     : StatusForm::kText;
  if (*follows) return follow_status(path, form, std::chrono::duration<double>(every));
  if (status) return page.empty() ? show_status(path, form) : serve_status(path, page);
  if (stop) return finishes ? finish_job(path) : stop_job(path);
  if (stack) return show_stack(path, rank);
  if (name_frames) return print_named_frames(run_options.program);
  if (drain) return drain_machine(path, machine);
  if (drill) return drill_job(drill_options);
  if (check) return check_program(check_options);
  if (stand_in) return remote::run_stand_in(folders);
  if (trunk && !run_options.program.empty()) return remote::run_trunk(run_options.program);
  if (hub) return remote::run_hub();
  if (slurm_trunk) return remote::run_slurm_trunk(block);
  if (porter) return remote::run_porter();
  if (relay) return remote::run_relay();
  if (fuse) return run_fuse();
  if (keygen) {
    JobKey::generate().save(path);
    return 0;
  }
  fmt::print(stderr, "{}", app.help());
  return exit_status(Outcome::kRefused);
}

}  // namespace
}  // namespace polder

int main(int count, char** words) {
  using polder::Outcome;
  try {
    polder::reserve_standard_streams();
    const int status = polder::dispatch(count, words);
    polder::checked(std::fflush(stdout), "cannot write to standard output");
    return status;
  } catch (const polder::UsageError& error) {
    polder::terminal().say(error.what());
    return polder::exit_status(Outcome::kRefused);
  } catch (const std::exception& error) {
    // This host let us down, as with a full disk. What the job has saved is still there.
    polder::terminal().say(error.what());
    return polder::exit_status(Outcome::kHalted);
  }
}
