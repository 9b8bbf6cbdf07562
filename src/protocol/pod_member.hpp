// A machine's work while it belongs to a pod: its seats' workers, its copies, and its reports to
// the leader, which it may also be.
#pragma once

#include "protocol/leaders/job_leader.hpp"
#include "protocol/leaders/pod_leader.hpp"
#include "protocol/lifecycle/disk_recorder.hpp"
#include "protocol/membership/failure_detector.hpp"
#include "protocol/membership/hang_watch.hpp"
#include "protocol/membership/link_gauge.hpp"
#include "protocol/membership/link_judge.hpp"
#include "protocol/membership/rank_mover.hpp"
#include "protocol/membership/report_timer.hpp"
#include "protocol/membership/seat_lease.hpp"
#include "protocol/membership/view_changer.hpp"
#include "protocol/observations/causes.hpp"
#include "protocol/rounds/printer.hpp"
#include "protocol/rounds/read_server.hpp"
#include "protocol/rounds/reads.hpp"
#include "protocol/rounds/replay_timer.hpp"
#include "protocol/rounds/seat_workers.hpp"
#include "protocol/saves/copy_receiver.hpp"
#include "protocol/saves/image_store.hpp"

namespace polder {

class PodMember {
 public:
  PodMember(Context& context, DiskRecorder& disk_recorder, Copier& copier,
            const LinkJudge& link_judge, Pod pod, const std::vector<SaveFile>& files);

  void note_new_view(Pod pod);
  void receive(Letter letter);
  void take(Rank rank, FromWorker message);
  void note_shortage(input::ShortOfMemory shortage);
  void note_end(const input::WorkerEnded& ended);
  void note_change(const input::FileChanged& change);
  void note_spilled(const input::Spilled& spilled);
  void note_printed();
  void receive(const input::StoreListed& spares);
  void note_store_answered();

  // What the step path needs, after every input.
  void deliver();

  // Everything else, in each turn or when stirred.
  void think();
  // Whether the pod is whole and running, and nothing here waits for a short timer.
  bool is_at_ease() const;

  bool is_leaving() const { return !includes(view().seats, context_.self.id); }
  bool is_empty_handed() const;            // as a spare is that has yet to get its seat's save
  const Orders::Standing* orders() const;  // null before the first of this view
  Duration since_last_orders() const { return context_.now - term_->ordered; }
  void stop_workers();
  void close(const Ending& ending);
  std::optional<DiskRecord> record_once_printed()
      const;  // after `close`, if lines are on their way

  Pod pod() const { return pod_; }
  Position position() const;  // of the pod's slowest worker, and never from an earlier view
  bool is_protected() const;  // by the leader's word, unless this machine has cause to doubt it
  MachineFigures figures() const;
  const Lease& lease() const { return seat_lease_.lease(); }
  bool is_root() const { return job_leader_.has_value(); }
  const PodSummaries& pod_summaries() const { return pod_summaries_; }
  CopyReceiver& copy_receiver() { return copy_receiver_; }
  ImageStore& image_store() { return image_store_; }
  const std::map<Seat, SeatWorkers>& workers_by_seat() const { return workers_by_seat_; }

 private:
  // What lasts for one view only.
  struct Term {
    Term(Context& context, Pod pod)
        : ring(context, pod),
          report_timer(context, pod, ring),
          failure_detector(context, pod, ring),
          view_changer(context, pod),
          link_gauge(context, pod),
          began(context.now) {}

    Ring ring;
    ReportTimer report_timer;
    FailureDetector failure_detector;
    ViewChanger view_changer;
    LinkGauge link_gauge;
    ChangeTimer<std::pair<std::uint64_t, bool>> passing;
    Duration stuck_for{};  // in the present round
    Time began;
    Time ordered = began;  // last, or else when the view began
    bool has_heard_its_leader = false;
    std::optional<PodLeader> leader;
    std::optional<RankMover> rank_mover;  // with the leader
    bool has_orders = false;
    bool had_changed_files = false;  // as in its report
    bool needs_all_to_replay = false;
    std::string lapse;  // of a worker's lease, which is nobody's fault
    ConditionTimer restoring;
    std::map<Seat, ReplayTimer> replay_timers;
    Report::Standing reported;
  };

  // A worker's failure, while the lines that came before it wait for their causes.
  struct Failure {
    from_worker::Fail said;
    Round round{};
    Time since;
  };

  void enter_view();
  void suspend_or_stop_workers();
  SeatWorkers* suspended_workers_of(Rank rank);
  void end_suspension(Seat seat, SeatWorkers& seat_workers);
  const Save& likeliest_start(const std::vector<Member>& suspects) const;
  void hold(Rank rank, from_worker::Fail failure);
  void obey(Orders orders);
  void pass_on(const Contact& from, RoundMessage message);
  // It then hands out only what the pod cannot do without, since its frames may not arrive.
  bool has_given_way() const;
  bool directs() const;
  bool sees_a_fault() const;
  bool is_running(Rank rank) const;
  Round passed_in_pod(Rank rank) const;
  void take(MachineId from, Answer answer);
  void have_survivors_replay();
  void pass_on(Rank rank, FromWorker message);
  bool start_workers();
  void detach(const Save& line);
  Position root_position() const;
  void print_lines();
  void take_figures();
  void report();
  void doubt_the_overdue();
  void lead();
  void change_view_if_needed();
  DiskRecord record() const;
  void keep_record();
  const PodView& view() const { return context_.roster->view(pod_); }

  Context& context_;
  DiskRecorder& disk_recorder_;
  Pod pod_;
  Copier& copier_;
  const LinkJudge& link_judge_;
  PublicationStore publication_store_{context_, copier_};
  LogSpiller log_spiller_{context_};
  Reads reads_{context_};
  ReadServer read_server_{context_, publication_store_,
                          [this](Rank rank) { return is_running(rank); },
                          [this](Rank rank) { return passed_in_pod(rank); }};
  Printer printer_{context_};
  Observations observations_{context_, pod_};
  ImageStore image_store_;
  PodSummaries pod_summaries_{context_, pod_};
  std::map<Seat, SeatWorkers> workers_by_seat_;
  Causes causes_{context_, pod_, observations_, workers_by_seat_};
  Triage triage_{context_, pod_,
                 [this](Rank rank, from_worker::Fail failure) { hold(rank, std::move(failure)); }};
  HangWatch hang_watch_{
      context_, triage_, {workers_by_seat_, reads_, read_server_, causes_, pod_summaries_}};
  SeatLease seat_lease_{context_};
  std::optional<Term> term_;
  std::optional<JobLeader> job_leader_;

  Orders orders_;  // the last that came, which may be of an earlier view
  CopyReceiver copy_receiver_{context_,     copier_,          publication_store_, log_spiller_,
                              image_store_, workers_by_seat_, orders_.standing};
  bool is_newcomer_ = view().number > ViewNumber{};  // until its first orders
  std::optional<Failure> failure_;
  Throttle recording_;
};

}  // namespace polder
