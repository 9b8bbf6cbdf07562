// A machine's work while it belongs to a pod: its seats' crews, its copies, and its reports to the
// leader, which it may also be.
#pragma once

#include "protocol/crew.hpp"
#include "protocol/director.hpp"
#include "protocol/intake.hpp"
#include "protocol/leader.hpp"
#include "protocol/mover.hpp"
#include "protocol/observations/observations.hpp"
#include "protocol/printer.hpp"
#include "protocol/read_server.hpp"
#include "protocol/reads.hpp"
#include "protocol/registrar.hpp"
#include "protocol/steward.hpp"
#include "protocol/vault.hpp"
#include "protocol/voucher.hpp"
#include "protocol/watch.hpp"

namespace polder {

class Station {
 public:
  Station(Context& context, Registrar& registrar, Pod pod, const std::vector<SaveFile>& files);

  void note_new_view(Pod pod);
  void receive(Letter letter);
  void take(Rank rank, FromWorker message);
  void note_end(const input::WorkerEnded& ended);
  void note_spilled(const input::Spilled& spilled);
  void note_printed();
  void receive(const input::StoreListed& spares);

  // What the step path needs, after every input.
  void deliver();

  // Everything else, in each turn or when stirred.
  void think();
  // Whether the pod is whole and running, and nothing here waits for a short timer.
  bool is_at_ease() const;

  void drain() { draining_ = true; }
  bool is_leaving() const { return !includes(view().seats, context_.self.id); }
  bool has_left() const;
  void stop_workers();
  void resign();  // its seats are another's, so its disk must not count for them in a resume
  void close(const Ending& ending);
  std::optional<DiskRecord> record_once_printed()
      const;  // after `close`, if lines are on their way

  Pod pod() const { return pod_; }
  Position position() const;  // of the pod's slowest worker, and never from an earlier view
  bool is_root() const { return director_.has_value(); }
  const Board& board() const { return board_; }
  Vault& vault() { return vault_; }
  const std::map<Seat, Crew>& crews() const { return crews_; }

 private:
  // What lasts for one view only.
  struct Term {
    Term(Context& context, Pod pod) : watch(context, pod), steward(context, pod) {}

    Watch watch;
    Steward steward;
    std::optional<Leader> leader;
    std::optional<Mover> mover;  // with the leader
    std::optional<Change> casualty;
    bool has_orders = false;
    Stopwatch restoring;
    Report::Standing reported;
    Throttle heartbeat;
  };

  void enter_view();
  void obey(Orders orders);
  void route(RoundMessage message);
  bool directs() const;
  bool is_running(Rank rank) const;
  void pass_on(Rank rank, FromWorker message);
  bool start_crews();
  void detach(const Save& line);
  void print_lines();
  void report();
  void lead();
  void change_view_if_needed();
  DiskRecord record() const;
  void keep_record();
  const PodView& view() const { return context_.roster->view(pod_); }

  Context& context_;
  Registrar& registrar_;
  Pod pod_;
  Courier courier_{context_};
  Library library_{context_, courier_};
  Spillway spillway_{context_};
  Reads reads_{context_};
  ReadServer read_server_{context_, library_, [this](Rank rank) { return is_running(rank); }};
  Printer printer_{context_};
  Observations observations_{context_, pod_};
  Vault vault_;
  Voucher voucher_{vault_, view().number > ViewNumber{}};
  Board board_{context_, pod_};
  std::map<Seat, Crew> crews_;
  std::optional<Term> term_;
  std::optional<Director> director_;

  Orders orders_;  // the last that came, which may be of an earlier view
  Intake intake_{context_, courier_, library_, spillway_, vault_, crews_, orders_.standing};
  bool draining_ = false;
  bool unrecorded_lines_ = false;
  Throttle recording_;
};

}  // namespace polder
