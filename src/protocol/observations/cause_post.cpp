#include "protocol/observations/cause_post.hpp"

namespace polder {
namespace {

constexpr Duration kTimeForAByte = 50ns;  // on a slow link

std::size_t bytes_of(const CauseLog& log) {
  std::size_t bytes = 0;
  for (const auto& [pod, causes] : log.pods) bytes += causes.bytes();
  return bytes;
}

}  // namespace

Duration send_cause(Context& context, const Contact& to, CauseMessage message) {
  const std::size_t bytes = std::visit(
      Overloaded{[](const cause::OfSeats& of) { return of.fresh.causes.bytes(); },
                 [](const cause::OfPod& of) { return of.fresh.causes.bytes(); },
                 [](const cause::Shipment& shipment) { return bytes_of(shipment.part.values); },
                 [](const cause::Part& part) { return part.causes.bytes(); },
                 [](const cause::Log& log) { return bytes_of(log.part.values); },
                 [](const auto&) { return std::size_t{0}; }},
      message.body);
  const bool follows_one = std::holds_alternative<cause::WasSent>(message.body);
  context.post.send(to, std::move(message), follows_one ? Lane::kBulk : lane_for(bytes));
  return std::clamp<Duration>(kTimeForAByte * static_cast<std::int64_t>(bytes) - kPatience, {},
                              context.settings.cut_off / 4);
}

void send_part(Context& context, const Contact& to, const PodCauses& causes, std::uint64_t from) {
  PodCauses part = causes.part(from, causes.until, context.settings.observed_part_bytes);
  part.from = std::min(part.from, from);  // no start needs what the log begins after
  send_cause(context, to, {cause::Part{std::move(part), causes.until}});
}

bool shows_at_once(Context& context) {
  if (!context.post.observes()) return true;
  if (context.settings.protect) return false;
  context.decisions.needs_causes = true;
  context.decisions.shown_causes = {context.plan->run};
  return true;
}

}  // namespace polder
