#include "ensemble/jobs.hpp"

#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>

#include "core/updates.hpp"
#include "input/refuse.hpp"

namespace flood {
namespace {

namespace fs = std::filesystem;

constexpr int kFailed = 1;
constexpr int kRefused = 2;
constexpr int kHalted = 75;

std::string path_of(const std::string& program) {
  return fs::read_symlink("/proc/self/exe").parent_path() / program;
}

Words forecast_of(const Jobs& jobs, const Member& member) {
  Words words{jobs.scenario};
  for (const Setting& setting : member.settings)
    words.insert(words.end(), {"--set", setting.key + "=" + setting.value});
  return words;
}

// A job's folders are its own.
Words job_of(const Jobs& jobs, const Member& member) {
  Words words{"run"};
  for (const std::string& word : jobs.run_options) {
    const std::size_t sign = word.starts_with("--") ? word.find('=') : std::string::npos;
    words.push_back(word.substr(0, sign));
    if (sign != std::string::npos) words.push_back(word.substr(sign + 1));
    const std::string& option = words.end()[-2];
    if (option == "--join") refuse(option, "an ensemble needs one launcher. Use --hosts or Slurm.");
    if (option == "--collect") words.back() = member.folder(jobs.out);
    if (option == "--dir" || option == "--scratch" || option == "--archive")
      words.back() = fs::path(words.back()) / member.name;
  }
  words.insert(words.end(), {"--", path_of("polder-flood"), "--out", member.folder(jobs.out)});
  std::ranges::copy(forecast_of(jobs, member), std::back_inserter(words));
  return words;
}

int run_each(std::span<const Member> members, const std::function<int(const Member&)>& run) {
  Words failed;
  for (std::size_t number = 1; const Member& member : members) {
    tell({fmt::format("member {} of {}: {}", number++, members.size(), member.name)});
    const int status = run(member);
    if (status == kHalted) tell({"the ensemble has halted. The same command resumes it"});
    if (status == kRefused) {
      tell(
          {fmt::format("to begin only this member afresh, delete {:?} in the folder of the jobs. "
                       "--start-over would run all members again",
                       member.name)});
    }
    if (status != 0 && status != kFailed) return status;
    if (status == kFailed) failed.push_back(member.name);
  }
  if (failed.empty()) return 0;
  throw InputError(
      fmt::format("these members have failed: {}. Mend or delete their rows, and give "
                  "the same command again",
                  fmt::join(failed, ", ")));
}

}  // namespace

HeldSignals::HeldSignals() {
  sigemptyset(&held_);
  for (const int number : {SIGINT, SIGTERM, SIGUSR1, SIGCHLD}) sigaddset(&held_, number);
  std::signal(SIGCHLD, SIG_DFL);
  pthread_sigmask(SIG_BLOCK, &held_, &before_);
}

HeldSignals::~HeldSignals() { pthread_sigmask(SIG_SETMASK, &before_, nullptr); }

int HeldSignals::run(const std::string& program, Words arguments) const {
  arguments.insert(arguments.begin(), path_of(program));
  std::vector<char*> pointers;
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);
  // In a group of its own, or one Ctrl-C would reach it twice, and it would halt without a save.
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGMASK);
  posix_spawnattr_setsigmask(&attributes, &before_);
  pid_t child = 0;
  const int error =
      posix_spawn(&child, pointers[0], nullptr, &attributes, pointers.data(), environ);
  posix_spawnattr_destroy(&attributes);
  if (error != 0) refuse(arguments[0], "cannot run it: {}", std::strerror(error));

  bool is_stopped = false;
  int status = 0;
  while (waitpid(child, &status, WNOHANG) == 0) {
    const int number = sigwaitinfo(&held_, nullptr);
    if (number < 0 || number == SIGCHLD) continue;
    is_stopped = true;
    kill(child, number);
  }
  return is_stopped || !WIFEXITED(status) ? kHalted : WEXITSTATUS(status);
}

int run_members(const Jobs& jobs, std::span<const Member> members, const HeldSignals& signals) {
  return run_each(members, [&](const Member& member) {
    const int status = signals.run("polder", job_of(jobs, member));
    if (status != 0 || fs::exists(member.folder(jobs.out) / "map.png")) return status;
    refuse(member.folder(jobs.out).string(),
           "its job has finished, but its results are not here. If the hosts do not share this "
           "folder, add --collect {}. If the results were deleted, delete the member's folder in "
           "--dir too.",
           jobs.out.string());
  });
}

int check_members(const Jobs& jobs, std::span<const Member> members, const HeldSignals& signals) {
  return run_each(members, [&](const Member& member) {
    Words words = forecast_of(jobs, member);
    words.emplace_back("--check");
    return signals.run("polder-flood", words);
  });
}

}  // namespace flood
