#include "world/network.hpp"

#include "world/world.hpp"

namespace polder::sim {
namespace {

constexpr Duration kResetAfter = 2s;

std::uint64_t link_of(const Host& from, const Host& to) { return from.number << 32 | to.number; }

}  // namespace

bool Network::drops(const Host& one, const Host& other) const {
  return crowding->is_full(one.number) || crowding->is_full(other.number);
}

void Network::transmit(Agent& sender, effect::Transmit transmit) {
  if (!crowding) return send(sender, std::move(transmit));
  const Host& to = world_.host_at(transmit.address);
  const std::uint64_t link = link_of(sender.host(), to);
  if (!held_.contains(link)) {
    if (!drops(sender.host(), to)) return send(sender, std::move(transmit));
    held_[link].since = world_.clock.now();
    retry(sender.host(), to,
          world_.random.between(Crowding::kLongestQueue, 2 * Crowding::kLongestQueue));
  }
  held_[link].frames.emplace_back(&sender, std::move(transmit));
}

void Network::retry(const Host& from, const Host& to, Duration after) {
  world_.clock.after(after, [this, &from, &to, after] {
    const bool is_dropped = drops(from, to);
    if (is_dropped && world_.clock.now() - held_.at(link_of(from, to)).since < kResetAfter)
      return retry(from, to, std::min<Duration>(2 * after, 1s));
    Held held = std::move(held_.extract(link_of(from, to)).mapped());
    if (is_dropped) return crowding->reset_link(from.number, to.number);
    for (auto& [sender, transmit] : held.frames) send(*sender, std::move(transmit));
  });
}

void Network::send(Agent& sender, effect::Transmit transmit) {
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
  const Time departure = obstacle ? obstacle->heals : work_on_message(sender.host(), to, frame);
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
  auto& lanes = last_arrival_[link_of(from, to)];
  const Time used = std::ranges::max(lanes);
  const Duration wake = world_.weather.wake;
  if (crowding) {
    departure = crowding->wake(from.number, to.number, departure, world_.random.up_to(wake));
  } else if (wake > Duration::zero() && (used == Time{} || departure > used + 30s)) {
    lanes.fill(departure + world_.random.up_to(wake));
  }
  Time& last = lanes[index(lane)];
  last = std::max(last, departure + from.backlog + world_.random.between(most / 4, most));
  return last - world_.clock.now();
}

Time Network::work_on_message(const Host& host, const Host& peer, const Frame& frame) {
  if (crowding) return crowding->work(host.number, peer.number, size_of(frame));
  if (world_.weather.message_cpu == Duration::zero()) return world_.clock.now();
  Time& done = busy_until_[host.number];
  return done = std::max(done, world_.clock.now()) + world_.weather.message_cpu;
}

void Network::arrive(Agent& sender, Host& to, Frame frame) {
  const bool is_for_store = store::is_store_letter(frame);
  const auto work = [&] { return work_on_message(to, sender.host(), frame) - world_.clock.now(); };
  if (is_for_store && to.store_port && to.store_port->agent().has_process()) {
    const Duration delay = work();
    to.store_port->after(delay, [this, frame = std::move(frame)](store::StoreAccess& access) {
      access.receive(frame, world_.clock.now());
    });
  } else if (to.agent && (crowding || world_.weather.message_cpu > Duration::zero())) {
    const Duration delay = work();
    to.agent->after(delay, [agent = to.agent, frame = std::move(frame)] { agent->receive(frame); });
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
