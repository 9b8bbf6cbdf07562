#include "ensemble/jobs.hpp"

#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>
#include <polder/local_path.hpp>

#include "core/updates.hpp"
#include "ensemble/provenance.hpp"
#include "input/refuse.hpp"

namespace flood {
namespace {

namespace fs = std::filesystem;

constexpr int kFailed = 1;
constexpr int kRefused = 2;
constexpr int kHalted = 75;
constexpr const char* kStartOver = "--start-over";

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
    if (option == "--collect") {
      polder::local_path(words.back());  // as `polder run` never sees it
      words.back() = member.folder(jobs.out);
    }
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

int run_member(const Jobs& jobs, const Member& member, const HeldSignals& signals) {
  Words words = job_of(jobs, member);
  const fs::path folder = member.folder(jobs.out);
  const auto option = std::ranges::find(words, "--dir");
  const Provenance provenance(folder, option == words.end() ? folder : fs::path(option[1]),
                              jobs.out / "jobs_of_members" / member.name);
  int status = signals.run("polder", words);
  if (status == 0 && time_of_results(folder) && provenance.is_of_another_job()) {
    tell({fmt::format("{} may hold another job's results, so this member runs again",
                      folder.string())});
    words.insert(words.begin() + 1, kStartOver);
    status = signals.run("polder", words);
  }
  if (status != 0) return status;
  if (!time_of_results(folder)) {
    refuse(folder.string(),
           "its job has finished, but its results are not here. If the hosts do not share this "
           "folder, add --collect {}. If the results were deleted, delete the member's folder in "
           "--dir too.",
           jobs.out.string());
  }
  provenance.claim();
  return 0;
}

}  // namespace

HeldSignals::HeldSignals() {
  sigemptyset(&held_);
  for (const int number : {SIGINT, SIGTERM, SIGUSR1, SIGCHLD}) sigaddset(&held_, number);
  struct sigaction hang_up {};
  sigaction(SIGHUP, nullptr, &hang_up);
  if (hang_up.sa_handler != SIG_IGN) sigaddset(&held_, SIGHUP);  // as it is under nohup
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
    kill(child, number == SIGHUP ? SIGTERM : number);
  }
  return is_stopped || !WIFEXITED(status) ? kHalted : WEXITSTATUS(status);
}

// An input may change while the members run. So they are gone through until none has to run.
int run_members(Jobs jobs, std::span<const Member> members, const HeldSignals& signals) {
  constexpr int kMostRounds = 3;
  for (int round = 1;; ++round) {
    bool has_news = false;
    const int status = run_each(members, [&](const Member& member) {
      const auto before = time_of_results(member.folder(jobs.out));
      const int its_status = run_member(jobs, member, signals);
      has_news |= time_of_results(member.folder(jobs.out)) != before;
      if (its_status == 0 && has_news && round == kMostRounds) {
        throw InputError(
            "an input keeps changing, so the members have read different versions of it. Let the "
            "scenario name a copy that stays as it is");
      }
      return its_status;
    });
    if (status != 0 || !has_news || members.size() == 1) return status;
    std::erase(jobs.run_options, kStartOver);
    tell({"making sure that all members have read the same inputs"});
  }
}

int check_members(const Jobs& jobs, std::span<const Member> members, const HeldSignals& signals) {
  return run_each(members, [&](const Member& member) {
    Words words = forecast_of(jobs, member);
    words.emplace_back("--check");
    return signals.run("polder-flood", words);
  });
}

}  // namespace flood
