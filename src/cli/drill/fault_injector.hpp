// Strikes a `--local` job with one fault after another, each once the job has got over the last.
// The seed fixes their kinds, places and lengths. Which superstep each one meets is up to timing.
#pragma once

#include <random>
#include <set>

#include "agent/drill/network_faults.hpp"
#include "cli/status/job_status.hpp"

namespace polder {

// Those from kSick on each cost seconds, so a drill plays them only if they are named.
enum class Fault : std::uint8_t {
  kPause,
  kKill,
  kCrash,
  kFreeze,
  kCut,
  kDelay,
  kLoss,
  kSick,
  kHang,
  kDisk,
  kPod
};
inline constexpr std::array kFaultNames{"pause", "kill", "crash", "freeze", "cut", "delay",
                                        "loss",  "sick", "hang",  "disk",   "pod"};

class FaultInjector {
 public:
  FaultInjector(std::uint64_t seed, std::vector<Fault> faults, Duration mean_gap,
                std::filesystem::path network_faults_file);

  void act(const JobStatus& job);

  std::size_t strikes() const { return strikes_; }
  std::size_t lost_printers() const { return std::max<std::size_t>(printers_.size(), 1) - 1; }

 private:
  void strike(const JobStatus& job);
  std::string injure(Fault fault, const MachineStatus& machine);
  std::string disturb_network(Fault fault, const PodView& pod, const Member& machine);
  std::string sicken(Fault fault, const MachineStatus& machine);
  void torment(const JobStatus& job);
  std::string crash_pod(const JobStatus& job, const PodView& pod);
  void relent(const JobStatus& job);
  Fault next_fault();
  Duration between(Duration least, Duration most);

  std::mt19937_64 random_;
  std::vector<Fault> faults_;
  Duration mean_gap_;
  std::filesystem::path network_faults_file_;

  std::optional<Time> strike_at_;
  std::optional<Time> relent_at_;
  std::optional<MachineId> paused_;
  std::optional<MachineId> lost_;
  std::optional<std::pair<pid_t, Fault>> sick_;  // by its process group
  std::uint64_t furthest_ = 0;                   // the job's progress at the last strike
  std::size_t strikes_ = 0;
  std::set<MachineId> printers_;  // each machine that has held the first seat, in any run
};

}  // namespace polder
