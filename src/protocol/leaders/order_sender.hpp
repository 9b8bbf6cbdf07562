// Sends a leader's orders to its pod: with each heartbeat, and at once if they cannot wait.
#pragma once

#include "protocol/leaders/pod_summaries.hpp"

namespace polder {

class OrderSender {
 public:
  OrderSender(Context& context, PodSummaries& pod_summaries, Pod pod, const PodView& view)
      : context_(context), pod_summaries_(pod_summaries), pod_(pod), view_(view) {}

  // A member without a report is also told of the view.
  void send(const Orders::Standing& standing, const std::vector<Orders::Limits>& limits,
            const std::map<MachineId, Report>& reports);
  void hurry() { heartbeat_.release(); }

 private:
  bool is_news(const Orders::Standing& standing, const std::vector<Orders::Limits>& limits);

  Context& context_;
  PodSummaries& pod_summaries_;
  Pod pod_;
  const PodView& view_;
  Orders::Standing sent_;
  JobDecisions sent_decisions_;
  std::vector<Round> sent_permits_;
  std::size_t beats_ = 0;
  Throttle heartbeat_;
  Throttle sharing_board_;
};

}  // namespace polder
