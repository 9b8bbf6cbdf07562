#include "cli/remote/transport/call.hpp"

#include "cli/remote/transport/trunk.hpp"

namespace polder::remote {

using namespace std::chrono_literals;

Call::Call(const Route& route)
    : ends_(route.trunk.empty() ? login_.emplace(route.relay).take_ends()
                                : ends_of(join_trunk(route.trunk, route.holder))) {
  if (!login_) wire_.send(route.relay);
}

Wire::Arrivals Call::receive(Duration patience) {
  constexpr Duration kLastWordsTime = 50ms;
  Wire::Arrivals arrivals = wire_.receive(patience);
  if (login_) {
    if (!arrivals.messages.empty() && !std::exchange(is_answered_, true)) login_->spare_the_step();
    arrivals.other_lines = errors_.receive(wire_.is_closed() ? kLastWordsTime : 0ms).other_lines;
  }
  if (!arrivals.other_lines.empty()) complaint_ = arrivals.other_lines.back();
  return arrivals;
}

}  // namespace polder::remote
