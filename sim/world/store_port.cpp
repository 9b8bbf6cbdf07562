#include "world/store_port.hpp"

#include "model/codec.hpp"
#include "world/world.hpp"

namespace polder::sim {
namespace {

constexpr Duration kWakeUp = 100us;

store::StoreAccess::Options options_of(const Agent& agent, StoreId own) {
  const World& world = agent.world();
  const Member& self = agent.member();
  std::set<StoreId> ended;
  for (StoreId earlier{1}; earlier < own; earlier = earlier + 1) ended.insert(earlier);
  return {self.id,
          self.address,
          store::block_of(agent.host().number, world.host_list, world.settings.shape.pod_count()),
          false,
          ended,
          store::most_followers(world.settings.machines, world.settings.shape.pod_count())};
}

}  // namespace

StorePort::StorePort(Agent& agent, Store& store)
    : agent_(agent),
      store_(store),
      access_(options_of(agent, store.id()), agent.world().clock.now()) {
  agent.host().store_port = this;
  stir();
}

void StorePort::transact(Transaction transaction) {
  access_.transact(
      std::move(transaction), [this](bool) { agent_.post(input::StoreAnswered{}); },
      agent_.world().clock.now());
  stir();
}

void StorePort::list(const std::string& prefix) {
  const auto listed = [this, prefix](std::vector<StoreEntry> entries) {
    agent_.post(input::StoreListed{prefix, std::move(entries)});
  };
  access_.list(prefix, listed, agent_.world().clock.now());
  stir();
}

void StorePort::after(Duration delay, std::function<void(store::StoreAccess&)> action) {
  agent_.after_even_if_exited(delay, [this, action = std::move(action)] {
    action(access_);
    stir();
  });
}

void StorePort::greet_join_hosts() {
  if (is_searching_ || (access_.is_lost() && access_.is_envoy()))
    access_.try_store(store_.id(), store_.keeper_addresses());
}

void StorePort::stir() {
  if (std::exchange(is_turn_due_, true)) return;
  agent_.after_even_if_exited(agent_.world().random.up_to(kWakeUp), [this] {
    is_turn_due_ = false;
    turn();
  });
}

void StorePort::turn() {
  if (agent_.host().store_port != this) return;  // the next agent has the address
  World& world = agent_.world();
  greet_join_hosts();
  store::StoreAccess::Output output = access_.advance(world.clock.now());
  for (auto& [address, lane, frame] : output.letters) {
    effect::Transmit transmit{std::move(address), lane, std::move(frame)};
    for (Observer* observer : world.observers) observer->on_store_letter(agent_, transmit);
    world.network.transmit(agent_, std::move(transmit));
  }
  for (store::Call& call : output.for_own_member) store_.call(agent_, std::move(call));
  is_searching_ = (is_searching_ || output.must_search) && !output.has_joined;
  if (output.must_search) stir();
  for (StoreEntry& entry : output.changes) {
    if (entry.key == kKeeperListKey) {
      access_.try_store(store_.id(), decode<std::vector<std::string>>(entry.value));
      stir();
    } else {
      agent_.post(input::StoreChanged{std::move(entry)});
    }
  }
  for (const auto& answer : output.answers) answer();

  const Time due = access_.next_turn();
  if (due >= tick_due_) return;
  tick_due_ = due;
  agent_.after_even_if_exited(due - world.clock.now(), [this, due] {
    if (due != tick_due_) return;
    tick_due_ = Time::max();
    turn();
  });
}

}  // namespace polder::sim
