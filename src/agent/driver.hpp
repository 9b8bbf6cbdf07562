// Gives the protocol's inputs and effects their real meaning, for one identity in one run.
#pragma once

#include <asio/steady_timer.hpp>

#include "agent/disk/disk.hpp"
#include "agent/drill/network_faults.hpp"
#include "agent/file_gate.hpp"
#include "agent/gauges/cpu_probe.hpp"
#include "agent/gauges/machine_gauge.hpp"
#include "agent/output/cause_files.hpp"
#include "agent/output/program_output.hpp"
#include "agent/result_recorder.hpp"
#include "agent/watches/core_watch.hpp"
#include "agent/watches/memory_watch.hpp"
#include "agent/watches/store_examiner.hpp"
#include "agent/watches/turn_watch.hpp"
#include "agent/workers/busy_wait.hpp"
#include "agent/workers/workers.hpp"
#include "control/control.hpp"
#include "os/net/network.hpp"

namespace polder {

// What a machine remembers of a run that has gone on without it.
struct Eviction {
  Superstep job_save{};
};

class Driver {
 public:
  // What is on the disk is added to `self`, unless this machine was just evicted. `cpu_probe` may
  // be null. It drops the one-time flags from `options` if a run has used them.
  Driver(AgentOptions& options, Volunteer self, std::optional<Eviction> evicted, Reporter& reporter,
         const CpuProbe* cpu_probe);

  // Returns the protocol's last word: see effect::Exit.
  std::optional<Ending> run();

  // The addresses of some machines that were in the run.
  std::vector<std::string> peers() const;
  StoreId store() const { return control_->store(); }    // once it has joined one
  bool was_abandoned() const { return was_abandoned_; }  // that store, for another
  std::optional<JobId> job() const;                      // if it has come to a run
  std::uint64_t run_id() const;                          // only if it has a job
  bool was_seated() const;
  Eviction eviction() const;                                 // if `run` gave no ending
  const std::string& sickness() const { return sickness_; }  // as in effect::Exit

 private:
  Duration disk_standstill();
  void watch_disk();
  void watch_turn();
  void take_figures();
  [[noreturn]] void abandon_disk(const std::string& why);
  std::vector<std::string> elders() const;
  void connect();
  void on_joined(bool founder);
  void on_frame(Frame frame);
  void on_refused(const std::string& peer);
  void on_input(Input input);
  void advance_soon();
  void advance();
  void on_ring();
  Time next_turn() const;
  void await_turn(Time due);
  void on_turn();
  void transmit(effect::Transmit effect);
  void transact(Transaction transaction);
  void on_claim(Transaction plan, bool is_taken);
  void hear(StoreEntry entry);
  void heed_signals();
  void give_up_if_the_run_is_gone();
  bool may_exit(Time now) const;
  void publish(Time now);

  void perform(effect::Transmit effect);
  void perform(effect::StartWorker effect);
  void start_worker(to_worker::Start& start);
  void perform(const effect::Redial& effect);
  void perform(effect::StopWorker effect);
  void perform(effect::ExamineWorker effect) { workers_.examine(effect.rank); }
  void perform(effect::TellWorker effect);
  void perform(effect::Transact effect);
  void perform(effect::ListStore effect);
  void perform(effect::ChooseKeepers effect);
  void perform(effect::WriteCauses effect);
  void perform(effect::Print effect) { output_.perform(std::move(effect)); }
  void perform(effect::DeliverResults effect) { results_.value().perform(effect); }
  void perform(effect::Note effect);
  void perform(effect::Exit effect);
  void perform(effect::WriteRecord effect) {
    if (results_) results_->follow(effect.record.link);
    disk_.perform(std::move(effect), inputs_.record_guard());
  }
  void perform(auto disk_effect) { disk_.perform(std::move(disk_effect)); }

  AgentOptions& options_;
  Volunteer self_;
  std::optional<Eviction> evicted_;
  Reporter& reporter_;
  const CpuProbe* cpu_probe_;

  Arena arena_;
  asio::io_context loop_{1};
  asio::steady_timer turn_{loop_};
  Disk disk_;
  CauseFiles causes_;
  ProgramOutput output_;
  std::optional<results::Recorder> results_;  // behind a relay
  inputs::Gate inputs_;
  Workers workers_;
  BusyWait busy_wait_{loop_, workers_};
  MemoryWatch memory_watch_{arena_, workers_, reporter_, self_.member.name};
  StoreExaminer store_examiner_;
  CoreWatch core_watch_;
  TurnWatch turn_watch_{options_.settings.dead_after / 2};
  MachineGauge gauge_;
  std::optional<Network> network_;
  std::optional<NetworkFaultFilter> network_faults_;  // only in a drill
  std::unique_ptr<Control> control_;
  std::optional<Machine> machine_;  // once a store has answered

  bool advance_is_due_ = false;
  bool has_written_all_ = false;
  bool was_abandoned_ = false;
  bool has_run_ended_ = false;  // by the store, which a keeper still hears after its exit
  bool is_claiming_ = false;
  std::optional<Time> outbid_since_;  // for the archive
  bool has_unused_flags_ = false;
  bool stop_was_asked_ = false;
  bool drain_was_asked_ = false;
  std::string holdup_;
  bool does_disk_stand_ = false;  // as the protocol last heard
  bool has_news_ = true;          // the status has changed in a way that should show at once
  Duration unjoined_{};           // counted in turns, so that a pause adds nothing
  ChangeTimer<std::pair<bool, std::uint64_t>> pod_save_;  // these two with whether a run has begun
  ChangeTimer<std::pair<bool, Superstep>> job_save_;
  Time turn_due_;  // never before its timer was set
  Time published_;
  Time report_due_;
  std::optional<Time> exit_began_;
  std::optional<Ending> ending_;
  std::string sickness_;
  std::optional<DiskRecord> once_printed_;
};

}  // namespace polder
