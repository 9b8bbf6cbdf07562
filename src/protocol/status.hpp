// How the job stands, for people and the agent. The protocol never acts on it.
#pragma once

#include "protocol/messages/figures.hpp"
#include "protocol/messages/records.hpp"
#include "protocol/timer.hpp"

namespace polder {

inline constexpr const char* kStorageStalls =
    "most machines' storage does not answer, so the job waits for it and blames no machine";

struct Context;
class PodMember;

struct PodStatus {
  PodView view;
  Position position;  // of its slowest worker
  Position saved;     // it will never roll back beyond this
  bool is_protected = false;
  bool recovering = false;
  std::optional<Position> start;  // of the view's workers. Only the pod's own members know it
};

// While this machine's workers may change files, by the clock of its inputs.
struct Lease {
  Time begin;
  Time end;
};

// What one machine knows of the job. News of other pods is up to a second old.
struct Status {
  enum class Scope : bool { kMachine, kJob };  // the first leaves `pods` empty

  bool started = false;
  std::optional<JobId> job;  // once it has started
  std::uint64_t run = 0;     // of that job
  std::optional<Pod> pod;    // none for a spare
  bool is_root = false;      // leads pod 0: it has the freshest news, and prints the output
  std::optional<Superstep> resumed_from;
  Superstep saved{};               // the newest job superstep that survives one crash in every pod
  Superstep job_save{};            // the newest that is on disks
  std::vector<PodStatus> pods;     // blank but for its own and the watched ones, except at the root
  std::uint64_t base_ordinal = 0;  // of the position that its pod will never roll back beyond
  bool is_hurried = false;         // ranks are to move, or the job is to stop for a drain
  std::vector<Seat> seats;         // that this machine fills
  std::uint64_t log_bytes = 0;     // on this machine
  std::uint64_t log_memory_bytes = 0;  // of a log over its budget, only the data still in memory
  std::uint64_t log_budget_bytes = 0;
  std::uint64_t seat_memory_bytes = 0;  // that a spare will need for its workers
  bool storage_stalls = false;
  std::optional<Exclusion> exclusion;  // while this machine is kept out
  std::uint64_t seat_save_bytes = 0;   // and for each copy of a save
  bool has_stencil = false;            // as in JobDecisions
  Finishing finishing;
  MachineFigures figures;
  std::optional<Straggler> straggler;  // the worst that it has heard of from any leader
  Lease lease;                         // not in reports
};

// A spare has no pod member.
Status status_of(const Context& context, const PodMember* pod_member, Status::Scope scope);

}  // namespace polder
