#include "protocol/observations/log_feed.hpp"

namespace polder {

void LogFeed::receive(const LogReceipt& receipt) {
  held_ = std::max(held_, receipt.end);
  if (receipt.attempt == attempt_) travelling_.reset();
}

void LogFeed::ship(const HeldLog& log) {
  if (!whole_at_) whole_at_ = log.end();
  if (held_ >= log.end()) return;
  if (travelling_) {
    // The question follows the shipment in its lane, so a large one is never sent twice for being
    // slow.
    if (!asking_.allows(context_.now, kPatience)) return;
    context_.post.waits().repeat(
        to_, {Wait::Kind::kLog, {index(view_), index(seat_), held_ ? *held_ + 1 : 0}});
    return send({.seat = seat_, .attempt = attempt_, .whole_at = *whole_at_});
  }
  const bool is_first = held_ < log.first();
  LogShipment shipment{
      seat_, ++attempt_, is_first,
      log.part(is_first ? log.first() : *held_, context_.settings.observed_part_bytes), *whole_at_};
  std::size_t bytes = 0;
  for (const auto& [rank, observed] : shipment.part.entries)
    bytes += kPositionBytes + size_of(observed.value);
  travelling_ = lane_for(bytes);
  asking_.hold_until(context_.now + kPatience);
  send(std::move(shipment));
}

void LogFeed::send(LogShipment shipment) {
  context_.post.send(to_, ObservationMessage{view_, std::move(shipment)}, *travelling_);
}

}  // namespace polder
