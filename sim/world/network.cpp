#include "world/network.hpp"

#include "world/world.hpp"

namespace polder::sim {

void Network::transmit(Agent& sender, effect::Transmit transmit) {
  Host& to = world_.host_at(transmit.address);
  Random& random = world_.random;
  const Weather& weather = world_.weather;
  const Cut* obstacle = cut(sender.host(), to);
  if ((obstacle && !obstacle->buffers) || random.percent(weather.loss_percent)) return;
  if (loses(sender.host(), to, transmit.frame)) return;

  Frame frame = Holdings::release(std::move(transmit.frame));
  if (random.percent(weather.truncate_percent)) {
    frame.header.resize(random.below(frame.header.size()));
  }
  const auto send = [&](Duration delay, Frame copy) {
    world_.clock.after(delay, [this, &sender, &to, copy = std::move(copy)]() mutable {
      arrive(sender, to, std::move(copy));
    });
  };
  const Time departure = obstacle ? obstacle->heals : work_on_message(sender.host());
  Duration in_order = delay(sender.host(), to, transmit.lane, departure);
  const auto congested = congested_until_.find({sender.host().number, to.number});
  if (congested != congested_until_.end() && transmit.lane == Lane::kBulk)
    in_order = std::max(in_order, congested->second - world_.clock.now());
  if (random.percent(weather.duplicate_percent)) send(in_order + random.skewed(3s, 10), frame);
  if (random.percent(weather.reorder_percent)) in_order += random.skewed(100ms, 6);
  send(in_order, std::move(frame));
}

// A new run makes new connections, which do not queue behind what a cut held back.
void Network::heal() {
  cuts_.clear();
  broken_links_.clear();
  congested_until_.clear();
  last_arrival_.clear();
}

void Network::congest(Host& from, Host& to, Time until) {
  congested_until_[{from.number, to.number}] = until;
  for (Duration delay{}; world_.clock.now() + delay < until; delay += kFlowNoticeGap) {
    world_.clock.after(delay, [this, &from, &to] {
      if (from.agent && to.agent && joins(from, to)) to.agent->post(input::Flowing{from.address});
    });
  }
}

bool Network::loses(const Host& from, const Host& to, const Frame& frame) const {
  return std::ranges::any_of(broken_links_, [&](const BrokenLink& link) {
    return link.from == from.number && link.to == to.number && size_of(frame) > link.most_bytes &&
           link.heals > world_.clock.now();
  });
}

bool Network::is_cut() const {
  const auto lasts = [&](const auto& fault) { return fault.heals > world_.clock.now(); };
  return std::ranges::any_of(broken_links_, lasts) || std::ranges::any_of(cuts_, lasts);
}

const Cut* Network::cut(const Host& from, const Host& to) const {
  for (const Cut& cut : cuts_) {
    if (cut.heals <= world_.clock.now()) continue;
    const bool leaves = cut.hosts.contains(from.number);
    if (leaves == cut.hosts.contains(to.number)) continue;
    if (leaves ? cut.stops_outbound : cut.stops_inbound) return &cut;
  }
  return nullptr;
}

Duration Network::delay(const Host& from, const Host& to, Lane lane, Time departure) {
  const Duration most = lane == Lane::kStep ? world_.weather.step_lane : world_.weather.bulk_lane;
  auto& lanes = last_arrival_[from.number << 32 | to.number];
  const Time used = std::ranges::max(lanes);
  if (world_.weather.wake > Duration::zero() && (used == Time{} || departure > used + 30s))
    lanes.fill(departure + world_.random.up_to(world_.weather.wake));
  Time& last = lanes[index(lane)];
  last = std::max(last, departure + world_.random.between(most / 4, most));
  return last - world_.clock.now();
}

Time Network::work_on_message(const Host& host) {
  if (world_.weather.message_cpu == Duration::zero()) return world_.clock.now();
  Time& done = busy_until_[host.number];
  return done = std::max(done, world_.clock.now()) + world_.weather.message_cpu;
}

void Network::arrive(Agent& sender, Host& to, Frame frame) {
  const bool is_for_store = store::is_store_letter(frame);
  if (is_for_store && to.store_port && to.store_port->agent().has_process()) {
    to.store_port->after(work_on_message(to) - world_.clock.now(),
                         [this, frame = std::move(frame)](store::StoreAccess& access) {
                           access.receive(frame, world_.clock.now());
                         });
  } else if (to.agent && world_.weather.message_cpu > Duration::zero()) {
    to.agent->after(work_on_message(to) - world_.clock.now(),
                    [agent = to.agent, frame = std::move(frame)] { agent->receive(frame); });
  } else if (to.agent) {
    to.agent->receive(std::move(frame));
  } else if (to.refuses && joins(sender.host(), to)) {
    sender.after(world_.weather.step_lane,
                 [&sender, &to] { sender.post(input::Refused{to.address}); });
    sender.host().store_port->after(world_.weather.step_lane, [&to](store::StoreAccess& access) {
      if (!to.store_port || !to.store_port->agent().has_process()) access.note_refused(to.address);
    });
  }
}

}  // namespace polder::sim
