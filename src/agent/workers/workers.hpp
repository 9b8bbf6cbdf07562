// The worker processes of one machine.
#pragma once

#include <deque>

#include "agent/drill/evidence.hpp"
#include "agent/drill/own_output.hpp"
#include "agent/fingerprint.hpp"
#include "agent/gauges/worker_gauge.hpp"
#include "agent/host.hpp"
#include "agent/output/reporter.hpp"
#include "agent/workers/held_saves.hpp"
#include "agent/workers/seat_table.hpp"
#include "agent/workers/stacks.hpp"
#include "os/ipc/worker_process.hpp"
#include "protocol/agent_options.hpp"
#include "protocol/seating.hpp"
#include "protocol/status.hpp"

namespace polder {

// Passes on what matters to the protocol, and keeps what is only for people.
class Workers {
 public:
  // After `on_ring`, and after any input, there may be something to collect.
  Workers(asio::io_context& loop, Arena& arena, const AgentOptions& options,
          std::map<std::string, std::string> environment, Reporter& reporter,
          std::function<void(Input)> on_input, std::function<void()> on_ring);

  void start(Rank rank, std::map<std::string, std::string> variables);  // that it alone gets
  void stop(Rank rank);
  void stop_all();
  void examine(Rank rank);  // as in effect::ExamineWorker
  void show_unprinted();    // when the job has failed
  void tell(Rank rank, ToWorker message);
  const Table* table_of(Rank rank) const;  // or null

  // As in TableAgentSide, for the tables of all seats.
  void collect();
  bool is_behind() const;
  bool are_all_waiting() const;

  bool leave_a_core() const { return running_.size() < cores_; }

  // Call it every few milliseconds.
  void tick(Time now);
  void follow(const Status& status, Time now);  // likewise

  // Ends the job as a failing worker would. Does nothing on a machine without workers.
  void fail(from_worker::Fail failure);

  bool is_launching() const;
  std::uint64_t memory_bytes() const;  // of their own

  bool heed_finish() const;
  MachineFigures figures() const { return gauge_.figures(); }

  // Fills in the workers, their time, their forecast and their hints. It leaves out those not
  // started yet.
  void describe(AgentReport& report, Time now);

 private:
  struct Worker {
    std::shared_ptr<SeatTable> table;  // null under `polder check`, which must see every parcel
    std::unique_ptr<WorkerProcess> process;  // null until it is launched
    std::map<std::string, std::string> environment;
    std::vector<ToWorker> unsent;  // until then
    std::uint64_t ordinal = 0;
    std::uint64_t reported_ordinal = 0;
    Time moved;  // when a report last found a new ordinal
    TimeSpent spent;
    std::uint64_t private_bytes = 0;
    std::deque<std::string> last_errors;
    std::optional<RollbackPicker::Kill> doom;  // under `polder check`
    Time doomed;

    bool has_started() const { return process && process->pid() != 0; }
  };

  struct Milestone {
    double fraction_done = 0;
    Time time;
  };

  std::shared_ptr<SeatTable> table_for(Rank rank);
  pid_t process_of(Rank rank) const;  // 0 unless it runs here
  void launch_soon();
  void launch(Rank rank, Worker& worker);
  void give_up(Rank rank, std::string_view why);
  void on_start(Rank rank, const Worker& worker, const std::string& failure);
  void on_message(Rank rank, Worker& worker, FromWorker message);
  void release_save(Rank rank, from_worker::Addendum addendum = {});
  void force_rollback(Rank rank);
  void on_line(Rank rank, Worker& worker, OwnOutputRecorder::Stream stream, std::string_view line);
  void on_end(Rank rank, const Worker& worker, ProcessEnd end);
  void note_progress(const from_worker::Account& account);
  std::optional<Forecast> forecast() const;
  void measure_memory(AgentReport& report) const;

  asio::io_context& loop_;
  Arena& arena_;
  const AgentOptions& options_;
  std::map<std::string, std::string> environment_;  // of workers, on top of the agent's
  Reporter& reporter_;
  std::function<void(Input)> on_input_;
  std::function<void()> on_ring_;
  Seating seating_{options_.settings.shape, options_.settings.machines};
  ProgramGuard program_{options_.program.front()};
  Starter starter_{[this] { program_.check(); }};
  std::map<Rank, Worker> running_;
  std::map<Seat, std::weak_ptr<SeatTable>> tables_;
  std::size_t cores_ = usable_cores();
  bool is_launching_ = false;
  bool is_finishing_ = false;
  std::map<Rank, TimeSpent> spent_by_ended_;
  std::set<std::string> hints_;
  std::map<Rank, std::string> unprinted_;  // also of those that were stopped
  std::optional<Milestone> first_;
  std::deque<Milestone> recent_;  // some, of the time that the pace is taken from
  Milestone furthest_;
  std::optional<ShownProgress> shown_;
  std::optional<EvidenceRecorder> evidence_recorder_;  // only under `polder check`
  std::optional<OwnOutputRecorder> output_recorder_;   // likewise
  HeldSaves held_saves_;
  Stacks stacks_{loop_, [this](Rank rank, std::string_view line) {
                   reporter_.relay(options_.settings.shape.pod_of(rank), rank, line);
                 }};
  StackRequest stack_request_ = signals().stack;  // the last that was taken
  WorkerGauge gauge_;
  std::uint64_t out_of_memory_kills_ = 0;
};

}  // namespace polder
