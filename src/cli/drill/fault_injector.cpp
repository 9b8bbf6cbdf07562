#include "cli/drill/fault_injector.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <csignal>
#include <fstream>

#include "agent/disk/folder.hpp"
#include "cli/terminal.hpp"
#include "protocol/timer.hpp"

namespace polder {
namespace {

constexpr Duration kPause = 200ms;
constexpr Duration kShortestSpell = 300ms;
constexpr Duration kLongestSpell = 3s;
constexpr Duration kLongestDelay = 50ms;
constexpr unsigned kMostLossPercent = 10;

const MachineStatus* find_machine(const JobStatus& job, MachineId id) {
  const auto found = std::ranges::find_if(job.machines, [=](const MachineStatus& machine) {
    return machine.present && machine.report.member.id == id;
  });
  return found == job.machines.end() ? nullptr : &*found;
}

// The report may be older than the worker's end, and its number may be another process's.
void signal_worker(const AgentReport& machine, const WorkerReport& worker, int signal) {
  if (::getpgid(worker.pid) == machine.group) ::kill(worker.pid, signal);
}

std::uint64_t progress_of(const JobStatus& job) {
  std::uint64_t sum = 0;
  for (const PodStatus& pod : job.pods) sum += pod.position.ordinal();
  return sum;
}

}  // namespace

FaultInjector::FaultInjector(std::uint64_t seed, std::vector<Fault> faults, Duration mean_gap,
                             std::filesystem::path network_faults_file)
    : random_(seed),
      faults_(std::move(faults)),
      mean_gap_(mean_gap),
      network_faults_file_(std::move(network_faults_file)) {
  write_network_faults(network_faults_file_, {});
}

Duration FaultInjector::between(Duration least, Duration most) {
  return least + (most - least) * static_cast<int>(random_() % 1001) / 1000;
}

// Every kind comes once before any comes again, so that a short job meets them all.
Fault FaultInjector::next_fault() {
  const std::size_t turn = strikes_++ % faults_.size();
  std::swap(faults_[turn], faults_[turn + random_() % (faults_.size() - turn)]);
  return faults_[turn];
}

void FaultInjector::act(const JobStatus& job) {
  if (!job.pods.empty() && !job.pods[0].view.seats.empty())
    printers_.insert(job.pods[0].view.seats[0].id);
  if (sick_) return torment(job);
  if (relent_at_) {
    if (Time::clock::now() >= *relent_at_) relent(job);
    return;
  }
  if (job.state != JobState::kRunning || progress_of(job) < furthest_) return;
  if (lost_ && is_seated(job, *lost_)) return;
  if (!strike_at_) strike_at_ = Time::clock::now() + between(mean_gap_ / 2, mean_gap_ * 3 / 2);
  if (Time::clock::now() >= *strike_at_ &&
      std::ranges::all_of(job.pods, &PodStatus::is_protected)) {
    strike_at_.reset();
    furthest_ = progress_of(job) + 1;
    strike(job);
  }
}

void FaultInjector::strike(const JobStatus& job) {
  const std::size_t pod = random_() % job.pods.size();
  const PodView& view = job.pods[pod].view;
  const Member& member = view.seats[random_() % view.seats.size()];
  const MachineStatus* machine = find_machine(job, member.id);
  if (machine == nullptr) return;  // the job is ending

  const Fault fault = next_fault();
  const std::string what = fault == Fault::kPod    ? crash_pod(job, view)
                           : fault >= Fault::kSick ? sicken(fault, *machine)
                           : fault >= Fault::kCut  ? disturb_network(fault, view, member)
                                                   : injure(fault, *machine);
  terminal().say(fmt::format("superstep {}, pod {}: {}: {}", index(job.superstep), pod,
                             kFaultNames.at(index(fault)), what));
}

std::string FaultInjector::injure(Fault fault, const MachineStatus& machine) {
  const AgentReport& report = machine.report;
  const std::uint64_t choice = random_();
  if (fault == Fault::kKill) {
    if (report.workers.empty()) return "no worker was running";
    const WorkerReport& worker = report.workers[choice % report.workers.size()];
    signal_worker(report, worker, SIGKILL);
    return fmt::format("the worker of rank {} dies", index(worker.rank));
  }
  ::killpg(report.group, fault == Fault::kCrash ? SIGKILL : SIGSTOP);
  if (fault == Fault::kPause) {
    paused_ = report.member.id;
    relent_at_ = Time::clock::now() + kPause;
    return fmt::format("{} stands still for {} ms", report.member.name, kPause / 1ms);
  }
  lost_ = report.member.id;
  std::error_code ignored;
  std::filesystem::remove_all(machine.directory, ignored);
  return fmt::format("{} {}, and its disk is lost", report.member.name,
                     fault == Fault::kCrash ? "dies" : "falls silent for good");
}

std::string FaultInjector::sicken(Fault fault, const MachineStatus& machine) {
  sick_ = {machine.report.group, fault};
  const std::string& name = machine.report.member.name;
  if (fault == Fault::kDisk) {
    const std::filesystem::path saves = machine.directory / kSavesFolder;
    std::error_code has_none;
    std::filesystem::rename(saves, machine.directory / "spoilt", has_none);
    std::ofstream(saves).close();  // no file can be made inside a file
    return fmt::format("the disk of {} gives errors", name);
  }
  return fmt::format("the workers of {} {}", name,
                     fault == Fault::kSick ? "die again and again" : "hang");
}

// Once it is kept out it is switched off, so that the launcher starts a sound one.
void FaultInjector::torment(const JobStatus& job) {
  const auto machine = std::ranges::find(job.machines, sick_->first,
                                         [](const MachineStatus& one) { return one.report.group; });
  if (machine == job.machines.end()) return sick_.reset();
  const AgentReport& report = machine->report;
  if (!machine->present) return;
  for (const WorkerReport& worker : report.workers) {
    if (sick_->second == Fault::kSick) signal_worker(report, worker, SIGKILL);
    if (sick_->second == Fault::kHang) signal_worker(report, worker, SIGSTOP);
  }
  if (!report.status.exclusion) return;
  injure(Fault::kCrash, *machine);
  sick_.reset();
}

std::string FaultInjector::crash_pod(const JobStatus& job, const PodView& pod) {
  for (const Member& member : pod.seats) {
    if (const MachineStatus* machine = find_machine(job, member.id))
      injure(Fault::kCrash, *machine);
  }
  return "all its machines die, and their disks are lost";
}

std::string FaultInjector::disturb_network(Fault fault, const PodView& pod, const Member& machine) {
  NetworkFaults network_faults;
  std::string what;
  if (fault == Fault::kDelay) {
    network_faults.delay = between(1ms, kLongestDelay);
    what = fmt::format("all frames take {} ms longer", network_faults.delay / 1ms);
  } else if (fault == Fault::kLoss) {
    const unsigned percent = 1 + random_() % kMostLossPercent;
    network_faults.loss = percent / 100.0;
    what = fmt::format("{}% of all frames are lost", percent);
  } else if (random_() % 2 == 0) {
    network_faults.cut_off = {machine.address};
    what = machine.name + " is cut off";
  } else {
    for (const Member& member : pod.seats) network_faults.cut_off.insert(member.address);
    what = "the pod is cut off";
  }
  const Duration spell = between(kShortestSpell, kLongestSpell);
  write_network_faults(network_faults_file_, network_faults);
  relent_at_ = Time::clock::now() + spell;
  return fmt::format("{} for {:.1f} s", what, seconds(spell));
}

void FaultInjector::relent(const JobStatus& job) {
  relent_at_.reset();
  if (!paused_) return write_network_faults(network_faults_file_, {});
  const MachineStatus* machine = find_machine(job, *std::exchange(paused_, std::nullopt));
  if (machine != nullptr) ::killpg(machine->report.group, SIGCONT);
}

}  // namespace polder
