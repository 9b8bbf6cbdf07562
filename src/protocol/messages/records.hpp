// What the protocol writes to the control store and to disks. Save, SaveFile and DiskRecord
// outlive a release: see docs/formats.md before changing them.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "model/position.hpp"
#include "model/shape.hpp"
#include "protocol/fingerprint.hpp"
#include "protocol/identity.hpp"
#include "protocol/lifecycle/link.hpp"
#include "protocol/lifecycle/retirement.hpp"
#include "protocol/lifecycle/voters.hpp"
#include "protocol/messages/entries.hpp"
#include "protocol/observations/cause_log.hpp"

namespace polder {

// Of `polder stop --finish`, in one run. The protocol only spreads it.
struct Finishing {
  bool is_heeded = false;  // the program has looked for it
  bool is_asked = false;

  void merge(const Finishing& other) {
    is_heeded |= other.is_heeded;
    is_asked |= other.is_asked;
  }
  bool operator==(const Finishing&) const = default;
  POLDER_FIELDS(is_heeded, is_asked)
};

struct Member {
  MachineId id{};
  std::string name;     // for people, as in "m3"
  std::string address;  // host:port
  std::string domain;   // two copies never share one

  bool operator==(const Member&) const = default;
  POLDER_FIELDS(id, name, address, domain)
};

// A pod's save. One at the job level is the pod's part of a line: a save of all pods together.
struct Save {
  SavePoint point;
  Position position;

  bool operator==(const Save&) const = default;
  POLDER_FIELDS(point, position)
};

// A pod can make its part of a line a save of its own, which needs no other pod's part. That has
// the same position and states, this in place of a level, and comes just after the line.
inline constexpr Level kDetached{255};

inline bool is_line(const Save& save) { return save.point.level == kJobLevel; }
inline bool ends_job_superstep(const Save& save) {
  return is_line(save) || save.point.level == kDetached;
}
inline Save detached(const Save& line) {
  return {{kDetached, line.point.superstep}, line.position};
}
inline Superstep job_superstep(const Save& save) { return save.position[kJobLevel].superstep; }
// Orders the saves of one pod.
inline std::uint64_t ordinal(const Save& save) {
  return save.position.ordinal() + (save.point.level == kDetached ? 1 : 0);
}

// One seat's part of a save, as a file on some disk.
struct SaveFile {
  JobId job{};
  Seat seat{};
  Save save;
  std::uint64_t run = 0;  // in which it was saved. A resume takes all its files from one
  // Unless it is a line: by level, the last round that its log can no longer give to another pod.
  std::vector<Round> floors;
  // Whether its pod would send again what it sent after this save, so that others may start later.
  bool can_replay = false;
  std::size_t seat_count = 0;  // of the whole job
  // The parent of its run, if that accepted no change and the writer knew so. Only of use once all
  // records of the run are lost.
  std::uint64_t same_as_run = 0;

  // Copies of one file may differ in `same_as_run`.
  bool operator==(const SaveFile& other) const {
    return job == other.job && seat == other.seat && save == other.save && run == other.run &&
           floors == other.floors && can_replay == other.can_replay &&
           seat_count == other.seat_count;
  }
  POLDER_FIELDS(job, seat, save, run, floors, can_replay, seat_count, same_as_run)
};

// What a disk knows of the last run that it took part in.
struct DiskRecord {
  JobId job{};
  std::uint64_t run = 0;
  Fingerprint fingerprint;
  std::set<Seat> seats;
  Superstep job_save{};
  Round printed{};
  bool finished = false;             // with an empty fingerprint, it is over but may be run again
  std::size_t seat_count = 0;        // of that run
  std::size_t first_seat_count = 0;  // of the job's first run
  Voters voters;
  std::set<MachineId> ids;  // under which it votes
  // Earlier jobs that had finished, or that --start-over discarded. Their disks are free.
  std::vector<JobId> retired;
  ChainLink link;          // of that run
  Fingerprint saved_with;  // of the job save, if the run has accepted another
  bool observes = false;   // these three as in JobDecisions
  bool needs_causes = false;
  Round last_line{};
  std::uint64_t printed_bytes = 0;  // that run has counted at least so many as printed
  bool was_stopped = false;         // that run was asked to stop
  bool has_failed = false;          // as this machine saw it. The others may have gone on
  NamedEntries entries;
  std::vector<std::string> elders;      // as in the plan
  std::uint64_t seat_memory_bytes = 0;  // as in JobDecisions
  Retirements retired_at;               // of `retired`. Earlier releases kept none
  // The tips of other histories, until this one has the job save that deletes their files.
  std::vector<DiskRecord> given_up;

  bool operator==(const DiskRecord&) const = default;
  POLDER_FIELDS(job, run, fingerprint, seats, job_save, printed, finished, seat_count,
                first_seat_count, voters, ids, retired, link, saved_with, observes, needs_causes,
                last_line, printed_bytes, was_stopped, has_failed, elders, seat_memory_bytes,
                entries, retired_at, given_up)
};

// What a founder has found in the archive, whose files every machine can read.
struct ArchiveOffer {
  std::string folder;
  std::optional<DiskRecord> record;
  std::vector<SaveFile> files;  // not verified
  bool is_in_use = false;       // by a run that is alive
  std::set<JobId> unrecorded;   // the jobs that have files there, if the record cannot be read
  bool has_damaged_ledger = false;
  POLDER_FIELDS(folder, record, files, is_in_use, unrecorded, has_damaged_ledger)
};

// Of a machine that has lately been sick.
struct Exclusion {
  std::string reason;
  Duration left{};  // for so long it gets a seat only where the job would otherwise stand still
  POLDER_FIELDS(reason, left)
};

// How an agent offers itself to a run.
struct Volunteer {
  Member member;
  bool founder = false;  // keeps the store from the start, and may draw up the plan
  bool standby = false;  // would rather be a spare
  Fingerprint fingerprint;
  std::optional<DiskRecord> record;
  std::vector<SaveFile> files;  // only those whose checksums hold
  ArchiveOffer archived;
  std::string lost_record;   // why it cannot tell what its disk or the archive holds
  std::string unread_file;   // why a file of a save is not among `files`, for the first such
  std::size_t machines = 0;  // that it was told the run has
  bool start_over = false;   // these four as in its Settings
  std::string resume_from;
  std::optional<JobId> own_job;
  std::optional<JobId> former_job;
  // Of a founder: who asked it for the store before there was one, and whether that has a job save.
  std::map<MachineId, bool> callers;
  std::set<JobId> outdated;              // those of its records whose inputs may have changed
  std::optional<std::uint64_t> own_run;  // of `own_job`: the last that this very agent was in
  std::vector<CauseLog> causes;  // on its disk, and in the archive. Only their outlines travel
  bool is_unchartered = false;   // it has founded the store without most of the --join hosts
  std::optional<std::uint64_t> memory_bytes;  // that it has free for seats
  std::optional<std::size_t> host_number;     // in the list of hosts, if it was given one
  std::optional<Exclusion> exclusion;
  // It was told to accept changes, but all that its record's run has read is as it was.
  bool has_nothing_to_accept = false;
  bool has_damaged_ledger = false;  // so it cannot tell all that its record's job has read
  POLDER_FIELDS(host_number, exclusion, is_unchartered, memory_bytes, causes, member, founder,
                standby, fingerprint, record, files, archived, lost_record, unread_file, machines,
                start_over, resume_from, own_job, former_job, callers, outdated, own_run,
                has_nothing_to_accept, has_damaged_ledger)
};

enum class Symptom : std::uint8_t {
  kDeath,  // a worker has ended by itself before its time
  kKill,   // or by a signal from outside
  kHang,
  kBadDisk,
};

// A symptom that a pod has had, and all who have had it at the same place of the program.
struct Casualty {
  Symptom symptom{};
  std::uint64_t place = 0;
  std::map<std::string, std::uint32_t> times;  // by address, which outlasts a machine's id
  std::set<std::string> witnesses;             // the domains of those that speak against the job
  POLDER_FIELDS(symptom, place, times, witnesses)
};

// A slow machine that gave its seats to a spare, or only the lead to a deputy.
struct Swap {
  std::uint32_t in_a_row = 0;   // how many have, each soon after the last
  std::string reason;           // only in the view that the swap made
  bool is_of_the_lead = false;  // likewise
  bool is_for_its_link = false;
  POLDER_FIELDS(in_a_row, reason, is_of_the_lead, is_for_its_link)
};

// Who sits where in one pod. Each new view restarts the pod's workers from a save.
struct PodView {
  ViewNumber number{};
  std::vector<Member> seats;      // a machine may fill several
  std::optional<Member> leaving;  // gave up its seats, but still hands out its copies
  std::uint32_t rollbacks = 0;    // views so far that a fault caused
  // At places that the pod may have to pass again.
  std::vector<Casualty> casualties;
  std::string fault;         // what caused this view, if it was not planned
  std::optional<Save> base;  // as its proposer knew it, in case all who did are lost
  Swap swap;
  // Since the pod last needed no former member. They may only have stalled, or have left before
  // `leaving`, and then hand out their copies too.
  std::vector<Member> evicted;
  // The leader, and then its deputies. Offices that are not named go by the order of seats.
  std::vector<MachineId> officers;
  POLDER_FIELDS(number, seats, leaving, evicted, rollbacks, casualties, fault, base, swap, officers)
};

// The cause log that a resume replays.
struct CauseSource {
  std::uint64_t run = 0;  // that wrote it
  Superstep last{};       // the job's, at its last value
  std::vector<Member> holders;
  POLDER_FIELDS(run, last, holders)
};

// The job save behind the halt's saves that a run starts from. A changed program or an archive can
// resume only from that, so the run keeps it whole until it has a newer one.
struct Fallback {
  struct Part {
    Save save;
    std::map<Seat, std::vector<Member>> holders;
    POLDER_FIELDS(save, holders)
  };

  std::uint64_t run = 0;
  Superstep superstep{};  // 0 for none
  bool is_archived = false;
  std::map<Pod, Part> parts;
  POLDER_FIELDS(run, superstep, is_archived, parts)
};

// How a run starts. Written once. In a large fleet's store it covers only the first few pods.
struct Plan {
  JobId job{};
  std::uint64_t run = 0;
  Fingerprint fingerprint;
  std::vector<PodView> views;  // by pod
  std::vector<Save> origins;   // by pod: the save that it resumes from, or the program's start
  std::map<Seat, std::vector<Member>> origin_holders;  // on their own disks
  Round printed{};
  Round last_line{};  // these two as in JobDecisions
  bool needs_causes = false;
  std::optional<CauseSource> causes;
  bool may_differ = false;       // from what the last run has shown beyond the origins
  bool prints_again = false;     // and that had printed lines there
  Superstep superstep{};         // of the origins, the earliest
  Superstep job_save{};          // the last that had all its copies. The origins may have only one
  std::uint64_t origin_run = 0;  // as in their files
  // If they were saved on another number of seats. `origin_holders` then goes by those.
  std::optional<std::size_t> former_seat_count;
  std::size_t machines = 0;
  std::size_t first_seat_count = 0;  // as in the record
  Voters voters;
  Heirs heirs;                          // among the volunteers
  std::set<MachineId> archived_voters;  // whose votes the archive casts
  std::vector<JobId> retired;           // these three as in the record
  ChainLink link;
  Fingerprint saved_with;
  bool starts_over = false;
  bool is_archived = false;  // the archive has files of the origins
  // Some origin is a pod's own save. No archive holds that, and no changed program or other number
  // of machines may be able to use it, so it never becomes a job save.
  bool resumes_a_halt = false;
  std::set<Pod> observers;  // whose origins cannot replay, as in SaveFile
  NamedEntries entries;     // the newest that the last run has recorded
  // The addresses of a few machines from all over the fleet. Through them, those that are left
  // after a halt find each other without the --join hosts.
  std::vector<std::string> elders;
  Retirements retired_at;
  std::vector<DiskRecord> given_up;
  Fallback fallback;
  std::optional<Superstep> archived_save;  // the archive's newest, if it lacks `job_save`
  POLDER_FIELDS(retired_at, given_up, fallback, archived_save, elders, job, run, fingerprint, views,
                origins, origin_holders, printed, superstep, job_save, origin_run,
                former_seat_count, machines, first_seat_count, voters, retired, link, saved_with,
                starts_over, is_archived, resumes_a_halt, observers, last_line, needs_causes,
                causes, may_differ, prints_again, heirs, archived_voters, entries)
};

// The same for one pod that the plan in the store does not cover.
struct Opening {
  PodView view;
  Save origin;
  std::map<Seat, std::vector<Member>> origin_holders;
  Fallback::Part fallback;
  POLDER_FIELDS(view, origin, origin_holders, fallback)
};

// Where the machines of those pods start.
using Roll = std::map<MachineId, Pod>;

enum class Outcome : std::uint8_t {
  kFinished,
  kFailed,   // the program is at fault
  kRefused,  // the command cannot start or resume this job
  kHalted,   // the same command resumes it
  kUnknown,  // only this machine's part is over, and it cannot tell how the job stands
};

inline constexpr const char* kDrainedBeforeARun = "this machine was drained before it found a run";

// What a halt leaves of the job save.
enum class Remains : std::uint8_t {
  kSave,     // the one that it names, if any
  kUnseen,   // the same, but all disks that had it are out of reach
  kParts,    // too little to resume from, so the same command refuses
  kNothing,  // so the same command starts anew
};

struct Ending {
  Outcome outcome{};
  std::string reason;
  Superstep job_save{};    // the newest that is known
  bool was_asked = false;  // the user stopped it, even if something else halted it first
  Remains remains = Remains::kSave;
  Superstep
      in_memory{};  // a halt writes this to the disks too. The resume needs those of every pod
  bool was_saved_first = false;   // by a stop, so the memories have nothing to add
  bool was_alone = false;         // no store confirmed it, so the others may have gone on
  bool may_pass = false;          // a refusal that further machines, or the end of a cut, may lift
  bool was_before_a_run = false;  // no plan could be drawn up
  std::uint64_t printed_bytes = 0;  // by the whole run, if it has finished
  JobId job{};                      // only if that had finished before, so that nothing was run
  // A failure over something outside the program. The job resumes even if it has no save, since a
  // new one would change its files twice.
  bool awaits_mending = false;
  // Unless it is 0, all pods go back to the job save. It counts the times since a new one.
  std::uint32_t times_back = 0;
  bool may_have_miswritten = false;  // since that save, so the resume trusts no bytes of files
  POLDER_FIELDS(outcome, reason, job_save, was_asked, remains, in_memory, was_saved_first,
                was_alone, may_pass, was_before_a_run, printed_bytes, job, awaits_mending,
                times_back, may_have_miswritten)
};

}  // namespace polder
