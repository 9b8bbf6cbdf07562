// What members, leaders and the root tell each other. Each message states the present in full and
// is repeated, so one that is lost costs only time, and a new leader needs no handover.
#pragma once

#include <variant>

#include "protocol/messages/figures.hpp"
#include "protocol/messages/records.hpp"

namespace polder {

// What the root has decided. Every field only grows, so news of it merges in any order, and a new
// root learns it back from the others.
struct JobDecisions {
  struct Naming {
    std::uint64_t serial = 0;
    Superstep superstep{};

    auto operator<=>(const Naming&) const = default;
    POLDER_FIELDS(serial, superstep)
  };

  Naming next_line;
  Superstep committed{};      // no pod will need what was sent before this line
  Superstep storing{};        // this line is to become a job save
  std::uint64_t recalls = 0;  // how often `storing` was brought forward. The two grow as a pair
  Superstep job_save{};  // the disks have it, and keep it whole. At first, the start of the run
  Superstep secured{};   // the newest of those that has had all its copies synced
  Round printed{};
  std::uint64_t printed_bytes = 0;  // of those rounds, in this run
  Round last_line{};                // the last of them that had lines
  bool has_kept_lines = false;      // some were only kept, as in input::Printed
  std::uint64_t first_kept_byte = 0;
  // All pods have passed it in this run. It goes only as far as what earlier runs have printed.
  Round redone{};
  bool stopping = false;
  Finishing finishing;
  Superstep saved{};     // the newest committed line that every pod's base has reached
  Superstep recorded{};  // the job save that users are told of: every seat's record names it

  Voters voters;
  Heirs heirs;                         // each adds itself. They are dropped with their voters
  std::map<Pod, ViewNumber> followed;  // by voting pod, the last view that the voters have matched

  // Pods that observe would not send the same again after a resume, so they can resume only from
  // one superstep. In such a job all keep the newest line that all have, even past their own saves.
  bool observes = false;
  Superstep shared{};
  bool needs_causes = false;  // some output may rest on the cause log
  NamedEntry shown_causes;    // the mark of that log, once this run has synced one

  bool has_stencil = false;  // so a seat may go on while its pod-mates start again
  bool lacks_notes = false;  // on some change to a file, so no replay is known to be exact

  std::uint64_t seat_memory_bytes = 0;  // about the most that a seat's workers have used
  Duration longest_step{};   // for which a seat has computed between two rounds, rounded up
  Duration longest_start{};  // the same, before its workers' first round
  std::uint64_t seat_save_bytes = 0;  // and about the largest save of a seat

  bool is_origin_placed = false;  // the seated machines need no spare's files of it
  std::optional<Pod> undrained;   // the job is stopping because this pod cannot grant a drain

  // What a halt that loses no copy resumes from, at least.
  Superstep in_memory() const {
    return observes ? std::min(saved, std::max(shared, job_save)) : saved;
  }

  void merge(const JobDecisions& other);

  // A line is committed, saved, stored, secured and recorded, in that order. It holds until the
  // end.
  bool are_in_order() const {
    return recorded <= secured && secured <= job_save && job_save <= std::min(storing, saved) &&
           std::max(saved, shared) <= committed;
  }

  // A halt cannot wait for the records, and the save before may be deleted by then. It names none
  // while a disk could still take the job for one that was never saved.
  Superstep named_by_a_halt() const { return recorded > Superstep{} ? secured : Superstep{}; }

  bool operator==(const JobDecisions&) const = default;
  POLDER_FIELDS(next_line, committed, storing, job_save, secured, printed, stopping, finishing,
                saved, recorded, voters, observes, shared, seat_memory_bytes, longest_step,
                longest_start, seat_save_bytes, is_origin_placed, undrained, needs_causes,
                last_line, printed_bytes, has_kept_lines, first_kept_byte, followed, heirs,
                shown_causes, recalls, has_stencil, redone, lacks_notes)
};

// The slowest and the fastest of some workers.
struct Spread {
  Position slowest;
  Position fastest;

  void include(const Spread& other);
  POLDER_FIELDS(slowest, fastest)
};

// The control store, as one machine finds it.
enum class StoreHealth : std::uint8_t {
  kSound,
  kFragile,  // this machine is or will be a keeper, and the store might not outlive its loss
  kDown,     // so no pod could recover
  kLost,     // the same, since half of its keepers or more are gone
};

// What a machine, or all machines of a pod, can say for themselves.
struct Condition {
  Superstep stored{};        // equals JobDecisions::storing once its files of that are synced
  Superstep recorded{};      // the job save that its synced record names
  Voters::Edition voters{};  // and the voters
  bool owes_third = false;   // of that line, it has yet to sync a copy that only its disk needs
  bool files_whole = true;   // it has its files of the last job save
  std::optional<std::uint64_t> placement;  // the Roster::placement that it went by for those
  bool done = false;                       // its workers have finished and exited
  std::optional<Level> pressed;            // a log has passed half its budget, mostly at this level
  bool full = false;                       // a log has passed all of it
  StoreHealth store{};
  Superstep unfound{};  // a job save of which it has long sought a file in vain

  void include(const Condition& other);

  bool operator==(const Condition&) const = default;
  POLDER_FIELDS(stored, recorded, voters, owes_third, files_whole, placement, done, pressed, full,
                store, unfound)
};

struct Holding {
  Seat seat{};
  Save save;

  bool operator==(const Holding&) const = default;
  POLDER_FIELDS(seat, save)
};

// What saving takes of a machine, or of the machine in a pod that it takes most of.
struct Burden {
  Duration stall{};  // of its workers, in their last save
  std::uint64_t save_bytes = 0;
  std::uint64_t log_bytes = 0;

  void include(const Burden& other);
  POLDER_FIELDS(stall, save_bytes, log_bytes)
};

// From a member to its leader.
struct Report {
  // The part whose changes are sent at once.
  struct Standing {
    ViewNumber view{};
    bool running = false;
    bool draining = false;
    Condition condition;
    std::vector<Holding> images;
    bool has_handed_on = false;  // the publications that it had when this view began
    // What it knows for the next leader.
    Save base;
    std::set<std::uint64_t> copied;
    Superstep committed{};
    bool is_newcomer = false;   // it has had no orders yet, so it cannot tell what was copied
    bool has_files = false;     // of the job saves that there were when this view began, or newer
    bool is_suspended = false;  // some seat's workers are
    bool has_changed_files = false;  // its workers had since the base, when this view began
    bool has_an_error = false;       // that speaks against the job, as in Triage

    bool operator==(const Standing&) const = default;
    POLDER_FIELDS(view, running, draining, condition, images, has_handed_on, base, copied,
                  committed, is_newcomer, has_files, is_suspended, has_changed_files, has_an_error)
  };

  Standing standing;
  std::optional<Spread> spread;  // none without workers
  std::vector<Round> floors;
  std::vector<Round> logged;  // by level, the last round that it has ever sent
  Burden burden;
  JobDecisions decisions;
  bool waits = false;             // for a round above the pod
  bool has_an_idle_seat = false;  // these two as in HangWatch
  bool has_a_second_try = false;
  Duration draining_for{};
  MachineFigures figures;
  Duration sent_at{};       // these two in a ring: by its clock, with its pauses
  std::uint64_t beats = 0;  // as in ReportTimer. The leader answers each new one
  POLDER_FIELDS(standing, spread, floors, logged, burden, decisions, waits, has_an_idle_seat,
                has_a_second_try, figures, draining_for, sent_at, beats)
};

// One pod as the other pods see it.
struct Summary {
  // The part whose changes are sent at once.
  struct Standing {
    Save base;                   // the pod will never roll back beyond this
    std::vector<Save> lines;     // those that the root may commit
    std::set<Superstep> missed;  // named or fixed lines that it has passed, and lacks
    Condition condition;
    bool is_protected = false;  // it would survive the loss of any one machine now
    bool recovering = true;
    bool wants_line = false;
    bool saves_alone = false;  // it has ordered a save of its own, which does not count yet
    Superstep shelved{};       // as in its orders

    // A line stays in memory until it is on all disks. That leaves room for one more save, once the
    // third copies have left, and for any number once the line is shelved.
    bool has_room(const JobDecisions& decisions) const;

    bool operator==(const Standing&) const = default;
    POLDER_FIELDS(base, lines, missed, condition, is_protected, recovering, wants_line, saves_alone,
                  shelved)
  };

  Pod pod{};
  std::pair<ViewNumber, std::uint64_t> edition;
  Standing standing;
  Spread spread;
  Position reach;  // of the save that it is waiting to count, or else of its slowest worker
  std::vector<Round> floors;
  Duration save_cost{};
  Duration run_age{};
  std::uint32_t rollbacks = 0;
  std::optional<Straggler> straggler;  // just now, for people
  POLDER_FIELDS(pod, edition, standing, spread, reach, floors, save_cost, run_age, rollbacks,
                straggler)
};

// What the root makes of all summaries, at the job level. The fields are named as in PodSummaries.
struct Outlook {
  std::pair<ViewNumber, std::uint64_t> edition;  // of pod 0's summary
  Round floor{};
  Round permit{};
  Round dropped{};
  bool any_log_full = false;
  bool is_urgent = false;  // a log is filling up
  std::optional<Duration> save_interval;
  POLDER_FIELDS(edition, floor, permit, dropped, any_log_full, is_urgent, save_interval)
};

// Between leaders, up and down a tree of pods.
struct Bulletin {
  std::vector<Summary> summaries;
  JobDecisions decisions;
  std::optional<Outlook> outlook;  // on the way down
  POLDER_FIELDS(summaries, decisions, outlook)
};

// A save of which every seat's image exists, and who has them.
struct Stock {
  Save save;
  std::map<Seat, std::set<MachineId>> holders;

  bool operator==(const Stock&) const = default;
  POLDER_FIELDS(save, holders)
};

// From a leader to its members.
struct Orders {
  // The part whose changes are sent at once, but for those of a stock's holders.
  struct Standing {
    ViewNumber view{};
    std::optional<Save> start;  // none until all members have reported
    Save base;
    std::vector<Stock> stock;
    std::set<std::uint64_t> copied;  // the ordinals of saves past the base that have had all copies
    std::optional<SavePoint> save_at;
    std::optional<SavePoint> torn;  // the last such order that some workers passed without saving
    std::optional<Save> detach;     // add the logs to this line, which other pods are slow to reach
    std::set<SavePoint> relief_at;  // a log is filling up: save at each of these
    std::set<SavePoint> park_at;    // ranks are about to move: go no further than one of these
    bool has_survivors = false;     // suspended seats may go on, while the others start from there
    bool all_running = false;
    bool copies_whole = false;
    bool dismissed = false;     // former members have nothing in memory that the seated ones lack
    bool any_log_full = false;  // in the whole job
    bool released = false;      // see needs_no_former_member
    bool is_protected = false;  // as in the summary
    // A line that has long been on this pod's disks and waits for another's. It leaves memory.
    Superstep shelved{};
    bool shares_an_error = false;  // so many have met one that it is the job's

    const Stock* find(SavePoint point) const;  // null if it is not in stock

    bool operator==(const Standing&) const = default;
    POLDER_FIELDS(view, start, base, stock, copied, save_at, torn, detach, relief_at, park_at,
                  all_running, copies_whole, dismissed, any_log_full, released, is_protected,
                  shelved, has_survivors, shares_an_error)
  };

  // Rounds of one level.
  struct Limits {
    Round floor{};    // no member of the group needs this round, or an earlier one, again
    Round horizon{};  // the pod is replaying until this round
    Round permit{};   // may be passed even by a seat whose log is over its budget
    POLDER_FIELDS(floor, horizon, permit)
  };

  Standing standing;
  std::vector<Limits> limits;
  JobDecisions decisions;
  std::vector<Summary> summaries;   // now and then, for people who ask this machine
  std::optional<Position> slowest;  // of the pod's workers, for the same people
  bool has_an_idle_seat = false;    // the pod
  bool has_a_second_try = false;
  Duration longest_silence{};       // of its members, for their leases
  std::optional<Duration> answers;  // in a ring, `sent_at` of the receiver's last report
  POLDER_FIELDS(standing, limits, decisions, summaries, slowest, has_an_idle_seat, has_a_second_try,
                longest_silence, answers)
};

// A view that the store has committed, passed on in case the receiver's watch is behind.
struct ViewNews {
  Pod pod{};
  PodView view;
  POLDER_FIELDS(pod, view)
};

// Says nothing, but like any message it shows that the sender lives.
struct Pulse {
  POLDER_NO_FIELDS
};

// From a spare to one leader, so that it is told when the job ends. And from any voter without a
// seat to the root.
struct StandingBy {
  bool stopping = false;  // the user asked this spare to stop the job
  Finishing finishing;
  Voters::Edition voters{};  // in its synced record
  Heirs heirs;
  POLDER_FIELDS(stopping, finishing, voters, heirs)
};

// The machine that a message was meant for is no longer at its address.
struct Gone {
  MachineId id{};
  POLDER_FIELDS(id)
};

// Asks a witness to try the suspect too.
struct Probe {
  Member suspect;
  POLDER_FIELDS(suspect)
};

struct AlsoSilent {
  MachineId suspect{};
  POLDER_FIELDS(suspect)
};

// From a guardian to its leader and the deputies.
struct Overdue {
  MachineId ward{};
  POLDER_FIELDS(ward)
};

// Tries a lane of a link: the bulk lane with a frame of several full packets.
struct Sounding {
  bool is_echo = false;
  std::string ballast;        // none on the step lane, which it might choke
  bool wants_redial = false;  // the receiver's end of a connection may be the one that is stuck
  POLDER_FIELDS(is_echo, ballast, wants_redial)
};

// What speaks for letting one end of a broken link go.
struct Blame {
  std::uint32_t broken_links = 0;  // that it has, or has lately had
  bool is_empty_handed = false;

  auto operator<=>(const Blame&) const = default;
  POLDER_FIELDS(broken_links, is_empty_handed)
};

// Between the two ends of a broken link. A witness passes it on.
struct Dispute {
  Member from;
  Member to;
  bool is_answer = false;
  Blame blame;  // the sender's
  std::optional<MachineId> loser;
  POLDER_FIELDS(from, to, is_answer, blame, loser)
};

// To the leader and deputies of the loser's pod.
struct Ruling {
  MachineId loser{};
  MachineId winner{};
  std::string reason;
  POLDER_FIELDS(loser, winner, reason)
};

struct LinkWord {
  std::variant<Sounding, Dispute, Ruling> body;
  POLDER_FIELDS(body)
};

}  // namespace polder
