// The root's part in putting causes on disk. While some output waits, it polls the pods, takes into
// its log what has all its own causes there too, and ships that to the disks of seat 0's job save.
// A new root begins again from the seats, which keep their values until a job save has passed them.
#pragma once

#include "protocol/observations/cause_post.hpp"

namespace polder {

class CauseGatherer {
 public:
  explicit CauseGatherer(Context& context) : context_(context) {}

  // Whether the lines of that job round may be printed. If not, it sees to it.
  bool allows_lines(Round round);

  void take(const cause::OfPod& answer);
  void take(const cause::WasSent& word);
  void take(const Contact& from, cause::Receipt receipt);
  void take(const Contact& from, const cause::Await& await);
  void take(const Contact& from, const cause::WantPart& want);
  void take(const Contact& from, const cause::Log& earlier);

  void think();
  bool keeps_a_worker_waiting() const { return !waiters_.empty(); }

 private:
  struct Holder {
    std::optional<CauseExtent> synced;
    std::optional<CauseExtent> shipped;  // last
    CauseExtent arrived;                 // of that
    std::uint64_t serial = 0;            // of its last part
    Reminder receipt;
    Throttle asking;
  };

  struct Waiter {
    Contact machine;
    cause::Await await;
    Time heard;
  };

  bool is_needed() const;
  void begin();
  void ask_for_last_runs_log();
  bool is_short(const CauseExtent& extent) const;
  cause::PollPods::Want want_of(Pod pod) { return {fresh_[pod].causes.until, attempts_[pod]}; }
  void poll();
  void take_closed_part();
  void ship();
  void ship(const Member& to, Holder& holder, const CauseExtent& extent);
  void note_synced();
  void halt_if_overdue(const Reminder& reminder, const std::string& who);

  Context& context_;
  std::optional<CauseLog> log_;
  std::optional<CauseLog> last_runs_;  // until `log_` begins with it
  ArrivingLog arriving_;
  Reminder loading_;
  Superstep trimmed_{};
  std::map<Pod, cause::Fresh> fresh_;  // beyond the log
  std::set<Pod> silent_;               // in this poll
  std::map<Pod, std::uint32_t> attempts_;
  Reminder polling_;
  Time polled_ = Time::min();
  std::map<MachineId, Holder> holders_;
  std::uint64_t serial_ = 0;
  std::optional<CauseExtent> synced_;  // on all holders
  Round wanted_{};
  std::map<MachineId, Waiter> waiters_;
};

}  // namespace polder
