// Too long for every run. They print the figures in journal/etcd.md:
//   control_tests --gtest_also_run_disabled_tests --gtest_filter='*Measure*'
#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>

#include "fleet.hpp"
#include "os/descriptor.hpp"
#include "os/process/process.hpp"

namespace polder::control {
namespace {

namespace fs = std::filesystem;

// The field with this number, from 1, in a file of /proc.
long process_field(pid_t pid, const char* file, int field) {
  std::ifstream in(fmt::format("/proc/{}/{}", pid, file));
  std::string word;
  while (field-- > 0) in >> word;
  return std::stol(word);
}

long cpu_milliseconds(pid_t pid) {
  return (process_field(pid, "stat", 14) + process_field(pid, "stat", 15)) * 1000 /
         ::sysconf(_SC_CLK_TCK);
}

long resident_megabytes(pid_t pid) {
  return process_field(pid, "statm", 2) * ::sysconf(_SC_PAGESIZE) >> 20;
}

long open_files(pid_t pid) {
  return std::distance(fs::directory_iterator(fmt::format("/proc/{}/fd", pid)), {});
}

std::uintmax_t megabytes_under(const fs::path& directory) {
  std::uintmax_t bytes = 0;
  for (const auto& entry : fs::recursive_directory_iterator(directory)) {
    if (entry.is_regular_file()) bytes += entry.file_size();
  }
  return bytes >> 20;
}

// Agents in processes of their own, since threads would queue at OpenSSL's locks. Each reports when
// it has started, when it has written an offer, and whenever it hears news.
class Crowd {
 public:
  static constexpr int kSize = 1000;

  Crowd() {
    raise_descriptor_limit();
    checked(::pipe2(pipe_.data(), O_NONBLOCK | O_CLOEXEC), "pipe");
  }

  ~Crowd() {
    for (pid_t pid : pids_) ::kill(pid, SIGKILL);
    for (pid_t pid : pids_) ::waitpid(pid, nullptr, 0);
    for (int end : pipe_) ::close(end);
  }

  // Only while this process has one thread.
  void add(const ControlOptions& options) {
    if (pids_.emplace_back(checked(::fork(), "fork")) != 0) return;
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    const auto report = [&](auto&&...) { checked(::write(pipe_[1], "x", 1), "write"); };
    asio::io_context loop;
    const auto work = asio::make_work_guard(loop);
    std::unique_ptr<Control> control;
    const Transaction offer{.put = {{"offer/" + options.self.name, std::string(200, 'x')}}};
    control =
        make_etcd_control(loop, options, {[&](bool) { control->transact(offer, report); }, report});
    report();
    loop.run();
  }

  bool all_reported() {
    for (char byte = 0; reports_ < kSize && ::read(pipe_[0], &byte, 1) == 1;) ++reports_;
    return reports_ == kSize && std::exchange(reports_, 0);
  }

 private:
  std::array<int, 2> pipe_{};
  std::vector<pid_t> pids_;
  int reports_ = 0;
};

class DISABLED_Measure : public Fleet {
 protected:
  void report_idle_cpu() {
    const std::vector<pid_t> pids{::getpid(), etcd_pid(0), etcd_pid(1), etcd_pid(2)};
    std::vector<long> used;
    for (pid_t pid : pids) used.push_back(-cpu_milliseconds(pid));
    loop_.run_for(10s);
    for (std::size_t i = 0; i < pids.size(); ++i) used[i] += cpu_milliseconds(pids[i]);
    fmt::print("ms of CPU in 10 idle seconds (all agents, each etcd): {}\n", fmt::join(used, ", "));
  }
};

TEST_F(DISABLED_Measure, Idle) {
  start({0, 1, 2});
  choose({0, 1, 2});
  report_idle_cpu();
  step(0);
}

TEST_F(DISABLED_Measure, AThousandAgents) {
  Crowd crowd;
  for (int machine = 3; machine < 3 + Crowd::kSize; ++machine) crowd.add(options(machine));
  const auto await_crowd = [&] { await("the crowd", [&] { return crowd.all_reported(); }); };
  await_crowd();

  Time start_time = now();
  start({0, 1, 2});
  report("the join hosts joined", start_time);
  await_crowd();
  report("all joined and wrote", start_time);
  EXPECT_EQ(list(0, "offer/").size(), Crowd::kSize);
  choose({0, 1, 2});

  for (int count = 0; count < 4; ++count) {
    start_time = now();
    step(0);
    await_crowd();
    report("all heard", start_time);
  }
  report_idle_cpu();
  fmt::print("etcd holds {} MB\n", resident_megabytes(etcd_pid(0)));

  signal_etcd(leader({0, 1, 2}), SIGSTOP);
  loop_.run_for(800ms);
  start_time = now();
  step(0);
  await_crowd();
  report("all heard, 0.8 s after the leader froze", start_time);
}

TEST_F(DISABLED_Measure, FiveHundredCrashes) {
  start({0, 1, 2, 3, 4});
  // Machine 4 is never lost, so that what it leaks shows.
  std::vector<int> others{0, 1, 2, 3};
  choose({0, 1, 4});
  std::vector<Duration> times;
  for (int crashes = 1; crashes <= 512; ++crashes) {
    std::swap(others[0], others[random_() % 2]);
    std::ranges::rotate(others, others.begin() + 1);
    const Time start_time = now();
    crash_and_wipe(others.back());
    step(4);
    choose({others[0], others[1], 4});
    times.push_back(now() - start_time);
    start({others.back()});
    if (crashes % 64 != 0) continue;
    std::ranges::sort(times);
    fmt::print(
        "{} crashes: whole again in {} ms (worst {}); etcd {} MB, {} files, {} MB of disk; "
        "agents {} MB, {} files\n",
        crashes, times[times.size() / 2] / 1ms, times.back() / 1ms, resident_megabytes(etcd_pid(4)),
        open_files(etcd_pid(4)), megabytes_under(directory(4)), resident_megabytes(::getpid()),
        open_files(::getpid()));
    times.clear();
  }
}

}  // namespace
}  // namespace polder::control
