// Keeps one other machine up with one seat's log of observations, for one view.
#pragma once

#include "protocol/context.hpp"
#include "protocol/observations/held_log.hpp"

namespace polder {

// One shipment travels at a time, and the next takes what has come since, as far as it has room.
class LogFeed {
 public:
  LogFeed(Context& context, ViewNumber view, Seat seat, Contact to,
          std::optional<std::uint64_t> held)
      : context_(context),
        view_(view),
        seat_(seat),
        to_(std::move(to)),
        held_(held),
        whole_at_(held) {}

  // The end of the receiver's log. None until it has one of this view.
  std::optional<std::uint64_t> held() const { return held_ >= whole_at_ ? held_ : std::nullopt; }

  void receive(const LogReceipt& receipt);
  void ship(const HeldLog& log);

 private:
  void send(LogShipment shipment);

  Context& context_;
  ViewNumber view_;
  Seat seat_;
  Contact to_;
  std::optional<std::uint64_t> held_;
  std::optional<std::uint64_t> whole_at_;  // the log's end as this feed began
  std::uint32_t attempt_ = 0;
  std::optional<Lane> travelling_;
  Throttle asking_;
};

}  // namespace polder
