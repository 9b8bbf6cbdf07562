#pragma once

#include <deque>
#include <map>

#include "protocol/machine.hpp"
#include "world/holdings.hpp"
#include "world/host.hpp"
#include "world/worker.hpp"

namespace polder::sim {

class Store;
class World;

// One life of an agent: it feeds the protocol its inputs, and gives its effects a meaning. The
// object outlasts the life, so that late events can still name it.
class Agent {
 public:
  Agent(World& world, Host& host, Store& store, Volunteer self);

  World& world() const { return world_; }
  Host& host() const { return host_; }
  const Member& member() const { return member_; }
  const Holdings& holdings() const { return holdings_; }
  Status status(Status::Scope scope = Status::Scope::kJob) const { return machine_->status(scope); }
  std::vector<Rank> ranks() const;

  bool is_alive() const { return machine_ != nullptr; }
  bool is_running() const { return is_alive() && !paused_; }
  bool is_sound() const { return is_running() && !ailing; }
  bool has_process() const;  // which lingers after an exit
  bool keeps_store() const {
    return is_running() || (!is_alive() && has_process());
  }  // if a keeper

  // Dropped if the agent has died by then, and put off while it is paused.
  void after(Duration delay, Action action);
  void after_even_if_exited(Duration delay, Action action);  // for as long as it has a process

  void stir();  // takes a turn soon
  void post(Input input);
  void receive(Frame frame) { post(input::Received{holdings_.admit(std::move(frame))}); }
  void hear(Rank rank, const FromWorker& message);

  void pause(Duration length);
  void kill_worker(Rank rank, bool is_from_outside = true);
  void die();  // at once, and in silence

  // Notes a fault for which it may rightly be evicted.
  void strike();
  std::optional<Time> struck_at;  // the first time
  bool ailing = false;

 private:
  void tick();
  void await_tick();
  void turn();
  std::vector<std::shared_ptr<SeatTable>> tables() const;
  const Table* table_of(Rank rank) const;
  void carry_out(effect::Transmit&);
  void carry_out(effect::StartWorker&);
  void carry_out(effect::StopWorker&);
  void carry_out(effect::ExamineWorker&) {}
  void carry_out(effect::Redial&) {}  // its links have no connections that could stick
  void carry_out(effect::TellWorker&);
  void carry_out(effect::Transact&);
  void carry_out(effect::ListStore&);
  void carry_out(effect::ChooseKeepers&);
  void carry_out(effect::WriteFile&);
  void carry_out(effect::ReadFile&);
  void carry_out(effect::DeleteFile&);
  void carry_out(effect::WriteRecord&);
  void carry_out(effect::WriteCauses&);
  void carry_out(effect::Spill&);
  void carry_out(effect::Print&) { post(input::Printed{}); }
  void carry_out(effect::DeliverResults& due) { post(input::ResultsDelivered{due.save.point}); }
  void carry_out(effect::Note&) {}
  void carry_out(effect::Exit&);
  void carry_out(effect::TryDisk&) {
    use_disk([] {});
  }

  void use_disk(Action operation);
  void finish_disk_operation();
  void tell_of_standstill(Duration length);

  World& world_;
  Host& host_;
  Store& store_;
  Member member_;
  Holdings holdings_;
  std::unique_ptr<Machine> machine_;
  std::vector<Input> inbox_;
  std::map<Rank, std::shared_ptr<Worker>> workers_;
  std::map<Seat, std::weak_ptr<SeatTable>> tables_;
  std::deque<Action> disk_queue_;
  std::vector<Action> put_off_;
  Time tick_due_;
  std::uint64_t ticks_ = 0;  // only the last one that was awaited counts
  Time lingers_until_;
  bool turn_is_due_ = false;
  bool paused_ = false;
};

}  // namespace polder::sim
