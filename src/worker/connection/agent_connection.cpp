#include "worker/connection/agent_connection.hpp"

#include <functional>

#include "model/codec.hpp"
#include "model/spaces.hpp"
#include "os/ipc/shared_memory.hpp"

namespace polder::worker {
namespace {

constexpr std::chrono::milliseconds kAccountEvery{500};

}  // namespace

AgentConnection::AgentConnection(Port& port)
    : port_(port),
      start_(std::get<to_worker::Start>(port.receive())),
      started_(Time::clock::now()),
      last_account_(started_) {
  if (!start_.observed.empty() && start_.observed.back().is_derived)
    earlier_traces_ = traces_in(chars_in(to_bytes(start_.observed.back().value)));
  if (!earlier_traces_.empty()) start_.observed.pop_back();
  spent_.waiting.resize(shape().depth());
  if (Table* table = port.table()) {
    worker_side_.emplace(*table, shape(), rank(), start_.crowded, spent_.waiting.back());
    worker_side_->on_orders = [this] { receive_orders(); };
  }
}

std::vector<from_worker::Observed> AgentConnection::take_observed(bool derived) {
  std::vector<from_worker::Observed> taken;
  for (from_worker::Observed& one : std::exchange(start_.observed, {})) {
    (one.is_derived == derived ? taken : start_.observed).push_back(std::move(one));
  }
  return taken;
}

void AgentConnection::send(FromWorker message) {
  if (worker_side_ && keeps_its_turn(message)) worker_side_->catch_up();
  port_.send(std::move(message));
}

void AgentConnection::receive_one() {
  ToWorker message = port_.receive();
  if (auto* delivery = std::get_if<to_worker::Deliver>(&message)) {
    const std::pair key(delivery->level, delivery->round);
    deliveries_[key] = std::move(*delivery);
  } else if (auto* found = std::get_if<to_worker::Found>(&message)) {
    found_ = std::move(*found);
  } else if (std::holds_alternative<to_worker::CausesSynced>(message)) {
    awaits_causes_ = false;
  } else if (auto* demand = std::get_if<to_worker::Demand>(&message)) {
    ++orders_received_;
    const SpaceId of_job = space_id(kind_of(demand->space), number_of(demand->space), kJobLevel);
    const bool is_of_pod = !demand->is_late && (demand->ticket == 0 || demand->space != of_job);
    is_of_pod ? on_demand(*demand) : on_demand_of_job(std::move(*demand));
  } else if (const auto* room = std::get_if<to_worker::RoomToSave>(&message)) {
    on_disks_ = room->on_disks;
    room_to_save_ = true;
    ++orders_received_;
  } else {
    const auto* order = std::get_if<to_worker::SaveAt>(&message);
    POLDER_ASSERT(order != nullptr);
    if (order->is_periodic) drop_periodic_order();
    save_orders_.insert(*order);
    ++orders_received_;
  }
}

to_worker::Deliver AgentConnection::await_delivery(Level level, Round round) {
  const ScopedTimer stopwatch(spent_.waiting[index(level)]);
  while (!deliveries_.contains({level, round})) receive_one();
  return std::move(deliveries_.extract({level, round}).mapped());
}

Answers AgentConnection::await_answers() {
  const ScopedTimer stopwatch(spent_.reading);
  while (!found_) receive_one();
  return *std::exchange(found_, std::nullopt);
}

void AgentConnection::await_causes(const Position& position) {
  if (!keeps_observed()) return;
  const ScopedTimer stopwatch(spent_.saving);
  awaits_causes_ = true;
  send(from_worker::AwaitCauses{position});
  while (awaits_causes_) receive_one();
}

void AgentConnection::receive_orders() {
  while (worker_side_ && orders_received_ < worker_side_->orders()) receive_one();
}

bool AgentConnection::take_save_order(const SavePoint& point) {
  receive_orders();
  const bool ordered =
      save_orders_.contains({point, false}) || save_orders_.contains({point, true});
  save_orders_.erase(save_orders_.lower_bound({{point.level, {}}}),
                     save_orders_.upper_bound({point, true}));
  const auto every = start_.save_every.find(point.level);
  return ordered || (every != start_.save_every.end() && every->second > 0 &&
                     index(point.superstep) % every->second == 0);
}

// What the agent said while the worker saved, it said in ignorance of that save.
void AgentConnection::note_saved(const SavePoint& point) {
  receive_orders();
  if (worker_side_) worker_side_->note_saved();
  ++saves_;
  room_to_save_ = false;
  if (point.level == kJobLevel) drop_periodic_order();
}

void AgentConnection::stand_still_if_told(const Position& saved) {
  if (saved.ordinal() != start_.stands_still_at) return;
  while (true) receive_one();
}

void AgentConnection::drop_periodic_order() {
  std::erase_if(save_orders_, std::mem_fn(&to_worker::SaveAt::is_periodic));
}

// After two saves, the memory that the oldest leaves behind needs no long warning.
bool AgentConnection::expects_save() const {
  return room_to_save_ && (saves_ < 2 || !save_orders_.empty());
}

Time AgentConnection::coarse_clock() const {
  return worker_side_ ? worker_side_->agent_clock() : Time::clock::now();
}

bool AgentConnection::account_due() const {
  return coarse_clock() - last_account_ >= kAccountEvery;
}

void AgentConnection::send_account(std::optional<double> fraction_done) {
  last_account_ = Time::clock::now();
  spent_.total = last_account_ - started_;
  send(from_worker::Account{spent_, fraction_done, shown_, private_resident_bytes()});
}

}  // namespace polder::worker
