// A worker's conversation with its agent. Messages come in any order, and wait here until wanted.
#pragma once

#include <map>
#include <set>
#include <utility>

#include "model/worker_messages.hpp"
#include "worker/connection/table_worker_side.hpp"
#include "worker/saves/prefaulted_memory.hpp"

#include "model/traces.hpp"

namespace polder::worker {

class AgentConnection {
 public:
  explicit AgentConnection(Port& port);  // waits for Start

  const Shape& shape() const { return start_.shape; }
  std::uint64_t job() const { return start_.job; }
  void note_saw_seats() const { port_.send(from_worker::SawSeats{}); }
  Rank rank() const { return start_.rank; }
  const std::vector<Rank>& seat_starts() const { return start_.seat_starts; }
  const std::vector<Rank>& first_seat_starts() const { return start_.first_seat_starts; }
  std::uint64_t edition() const { return start_.edition; }
  std::span<const from_worker::Footprint> footprints() const { return start_.footprints; }
  std::optional<Snapshot> take_saved_state() { return std::exchange(start_.state, std::nullopt); }
  std::vector<from_worker::Observed> take_observed(bool derived);
  bool keeps_observed() const { return start_.keeps_observed; }
  const to_worker::Circumstances& circumstances() const { return start_.circumstances; }
  const Traces& earlier_traces() const { return earlier_traces_; }
  bool wants_addenda() const { return start_.wants_addenda; }
  Allocator& allocator() { return port_; }
  PrefaultedMemory& prefaulted_memory() { return prefaulted_memory_; }
  TimeSpent& spent() { return spent_; }

  Table* table() { return port_.table(); }
  TableWorkerSide* place() { return worker_side_ ? &*worker_side_ : nullptr; }

  // Called during any call that waits for the agent.
  std::function<void(const to_worker::Demand&)> on_demand;
  std::function<void(to_worker::Demand)> on_demand_of_job;

  std::uint64_t loop_mark = 0;  // as in from_worker::Send

  void send(FromWorker message);
  to_worker::Deliver await_delivery(Level level, Round round);
  Answers await_answers();  // to the Read that it has sent
  void await_causes(const Position& position);

  // Call it once for each superstep that ends.
  bool take_save_order(const SavePoint& point);
  void note_saved(const SavePoint& point);  // before the agent is told
  void stand_still_if_told(const Position& saved);
  bool expects_save() const;
  bool saves_at_intervals() const { return !start_.save_every.empty(); }
  std::size_t saves() const { return saves_; }
  Superstep on_disks() const { return on_disks_; }

  void show_progress(ShownProgress progress) { shown_ = std::move(progress); }
  Time coarse_clock() const;  // cheap enough for every superstep
  bool account_due() const;
  void send_account(std::optional<double> fraction_done);

 private:
  void drop_periodic_order();
  void receive_one();
  void receive_orders();

  Port& port_;
  PrefaultedMemory prefaulted_memory_{port_};
  to_worker::Start start_;
  Traces earlier_traces_;
  std::optional<TableWorkerSide> worker_side_;
  std::map<std::pair<Level, Round>, to_worker::Deliver> deliveries_;
  std::optional<to_worker::Found> found_;
  std::set<to_worker::SaveAt> save_orders_;
  std::uint64_t orders_received_ = 0;
  std::size_t saves_ = start_.state ? 1 : 0;  // taken, or started from
  bool awaits_causes_ = false;
  bool room_to_save_ = false;
  Superstep on_disks_{};
  TimeSpent spent_;
  std::optional<ShownProgress> shown_;
  Time started_;
  Time last_account_;
};

// Adds its lifetime to a total.
class ScopedTimer {
 public:
  explicit ScopedTimer(Duration& total) : total_(total) {}
  ScopedTimer(const ScopedTimer&) = delete;
  ScopedTimer& operator=(const ScopedTimer&) = delete;
  ~ScopedTimer() { total_ += elapsed(); }
  Duration elapsed() const { return Time::clock::now() - started_; }

 private:
  Duration& total_;
  Time started_ = Time::clock::now();
};

}  // namespace polder::worker
