#include "protocol/observations/cause_post.hpp"

namespace polder {
namespace {

constexpr std::size_t kOverheadBytes = 16;  // of a value, roughly

std::size_t bytes_of(const PodCauses& causes) {
  std::size_t bytes = 0;
  for (const auto& [ordinal, at] : causes.observed) {
    for (const auto& [rank, value] : at.values) bytes += kOverheadBytes + value.size();
  }
  return bytes;
}

std::size_t bytes_of(const CauseLog& log) {
  std::size_t bytes = 0;
  for (const auto& [pod, causes] : log.pods) bytes += bytes_of(causes);
  return bytes;
}

}  // namespace

void send_cause(Context& context, const Contact& to, CauseMessage message) {
  const std::size_t bytes =
      std::visit(Overloaded{[](const cause::OfSeats& of) { return bytes_of(of.fresh.causes); },
                            [](const cause::OfPod& of) { return bytes_of(of.fresh.causes); },
                            [](const cause::Shipment& shipment) { return bytes_of(shipment.part); },
                            [](const cause::Part& part) { return bytes_of(part.causes); },
                            [](const cause::Log& whole) { return bytes_of(whole.log); },
                            [](const auto&) { return std::size_t{0}; }},
                 message.body);
  context.post.send(to, std::move(message), lane_for(bytes));
}

bool shows_at_once(Context& context) {
  if (!context.post.observes()) return true;
  if (context.settings.protect) return false;
  context.decisions.needs_causes = true;
  context.decisions.shown_causes = {context.plan->run};
  return true;
}

}  // namespace polder
