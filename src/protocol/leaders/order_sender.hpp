// Sends a leader's orders to its pod: at once if they cannot wait, and otherwise with heartbeats
// or, in a ring, in answer to reports.
#pragma once

#include "protocol/leaders/pod_summaries.hpp"
#include "protocol/membership/ring.hpp"

namespace polder {

class OrderSender {
 public:
  OrderSender(Context& context, PodSummaries& pod_summaries, Pod pod, const PodView& view);

  // A member without a report is also told of the view.
  void send(const Orders::Standing& standing, const std::vector<Orders::Limits>& limits,
            const std::map<MachineId, Report>& reports);
  void hurry() { heartbeat_.release(); }

 private:
  // What a machine of the ring has been sent.
  struct Served {
    std::set<Seat> duties;    // whose copies it holds. It is told of no other seat's holders
    std::uint64_t beats = 0;  // of the last report that was answered
    Throttle calling;         // before its first report
    Throttle sharing_board;
  };

  Orders draft(const Orders::Standing& standing, const std::vector<Orders::Limits>& limits,
               const std::map<MachineId, Report>& reports) const;
  void serve_the_rest(Orders orders, bool changed, const std::map<MachineId, Report>& reports);
  void serve_ring(const Orders& orders, bool is_changed,
                  const std::map<MachineId, Report>& reports);
  bool is_news(const Orders::Standing& standing, const std::vector<Orders::Limits>& limits);

  Context& context_;
  PodSummaries& pod_summaries_;
  Pod pod_;
  const PodView& view_;
  std::vector<Member> machines_ = machines_by_office(view_);
  Ring ring_{context_, pod_};
  std::map<MachineId, Served> served_;
  Orders::Standing sent_;
  JobDecisions sent_decisions_;
  std::vector<Round> sent_permits_;
  std::size_t beats_ = 0;
  Throttle heartbeat_;
  Throttle sharing_board_;
};

}  // namespace polder
