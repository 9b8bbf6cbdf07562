// Keeps one other machine up with one seat's log of observations, for one view.
#pragma once

#include "protocol/context.hpp"

namespace polder {

// One shipment travels at a time, and the next takes all that has come since.
class LogFeed {
 public:
  LogFeed(Context& context, ViewNumber view, Seat seat, Contact to,
          std::optional<std::uint64_t> held)
      : context_(context), view_(view), seat_(seat), to_(std::move(to)), held_(held) {}

  // The end of the receiver's log. None until it has one of this view.
  std::optional<std::uint64_t> held() const { return held_; }

  void receive(const LogReceipt& receipt);
  void ship(const ObservationLog& log);

 private:
  void send(LogShipment shipment);

  Context& context_;
  ViewNumber view_;
  Seat seat_;
  Contact to_;
  std::optional<std::uint64_t> held_;
  std::uint32_t attempt_ = 0;
  std::optional<Lane> travelling_;
  Throttle asking_;
};

}  // namespace polder
