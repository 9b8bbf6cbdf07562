#include "protocol/observations/log_feed.hpp"

namespace polder {

void LogFeed::receive(const LogReceipt& receipt) {
  held_ = std::max(held_, receipt.end);
  if (receipt.attempt == attempt_) travelling_.reset();
}

void LogFeed::ship(const ObservationLog& log) {
  if (held_ >= log.end()) return;
  if (travelling_) {
    // The question follows the shipment in its lane, so a large one is never sent twice for being
    // slow.
    if (!asking_.allows(context_.now, kPatience)) return;
    context_.post.waits().repeat(
        to_, {Wait::Kind::kLog, {index(view_), index(seat_), held_ ? *held_ + 1 : 0}});
    return send({seat_, attempt_});
  }
  const bool is_whole = held_ < log.first;
  const std::uint64_t first = is_whole ? log.first : *held_;
  LogShipment shipment{seat_, ++attempt_, is_whole, {view_, first, log.floor}};
  std::size_t bytes = 0;
  for (const ObservationLog::Entry& entry : std::span(log.entries).subspan(first - log.first)) {
    shipment.part.entries.push_back(entry);
    bytes += size_of(entry.observed.value);
  }
  travelling_ = lane_for(bytes);
  asking_.hold_until(context_.now + kPatience);
  send(std::move(shipment));
}

void LogFeed::send(LogShipment shipment) {
  context_.post.send(to_, ObservationMessage{view_, std::move(shipment)}, *travelling_);
}

}  // namespace polder
