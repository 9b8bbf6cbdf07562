// A leader's part in a poll for causes, for one view: it passes the question on, and joins its
// machines' answers into the pod's. It also asks the root for those of them whose workers wait.
#pragma once

#include "protocol/observations/cause_post.hpp"

namespace polder {

class CauseCollector {
 public:
  CauseCollector(Context& context, Pod pod);

  void take(const cause::PollPods& poll);
  void take(const Contact& from, const cause::OfSeats& answer);
  void pass_up(CauseMessage answer);

  void take(const Contact& from, const cause::Await& await);
  void take(const cause::Synced& synced);
  void think();

 private:
  struct Waiter {
    Contact machine;
    std::uint64_t until = 0;
    Time heard;
  };

  Context& context_;
  Pod pod_;
  ViewNumber view_;
  std::vector<Member> occupants_;              // a pod may have more machines than seats
  std::map<MachineId, cause::Fresh> answers_;  // so that no value travels twice
  std::set<MachineId> silent_;                 // in this poll
  cause::PollPods::Want want_;                 // of the last poll
  std::optional<cause::PollPods::Want> answered_at_length_;
  std::map<MachineId, Waiter> waiters_;
  std::optional<std::uint64_t> awaited_;  // of the root
  Reminder asking_;
};

}  // namespace polder
