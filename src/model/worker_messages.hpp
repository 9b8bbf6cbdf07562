// All that a worker and its agent say to each other. The agent moves parcels and keeps snapshots
// without knowing what is in them, and the worker knows nothing of machines or faults.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "model/answers.hpp"
#include "model/frame.hpp"
#include "model/position.hpp"
#include "model/shape.hpp"
#include "model/tally.hpp"
#include "model/version.hpp"
#include "polder/effort.hpp"
#include "polder/elements.hpp"

namespace polder {

// At most one for each pair of ranks in a round. Its bytes must be the same in every replay.
struct Parcel {
  Rank from{};
  Rank to{};
  Blob body;
  POLDER_FIELDS(from, to, body)
};

// Bytes of one space of what `owner` published in a round.
struct Lookup {
  Rank owner{};
  Level level{};
  Round round{};
  SpaceId space{};
  std::vector<ByteSpan> spans;
  POLDER_FIELDS(owner, level, round, space, spans)
};

// To publish and mirror a byte takes about a twentieth of this.
inline constexpr Duration kTimeWorthAByte = std::chrono::nanoseconds(60);

// Where a worker's time has gone since it started.
struct TimeSpent {
  std::vector<Duration> waiting;  // for deliveries, by level
  Duration reading{};
  Duration saving{};
  Duration restoring{};
  Duration total{};
  core::Effort effort;
  POLDER_FIELDS(waiting, reading, saving, restoring, total, effort)
};

// How far the program says that it has come, in a unit of its own.
struct ShownProgress {
  double start = 0;
  double now = 0;
  double end = 0;
  std::string unit;
  std::optional<double> work_done;  // as a share of the whole, if the pace is uneven
  POLDER_FIELDS(start, now, end, unit, work_done)

  double fraction_done() const {
    if (work_done) return std::clamp(*work_done, 0.0, 1.0);
    return end > start ? std::clamp((now - start) / (end - start), 0.0, 1.0) : 1;
  }
};

namespace from_worker {

// A worker's part of round position[level].sent. The round before it at that level is passed.
struct Send {
  Level level{};
  Position position;
  std::vector<Parcel> parcels;  // to other ranks of the group
  // In a closed round, the ranks that send to this one: each does so even if it has nothing to say.
  // Without it the round is open: anybody may send, and the delivery waits for the whole group.
  std::optional<std::vector<Rank>> sources;
  Tally tally;
  Versions publication;  // what others may look up until they pass the next round; open rounds only
  // So many of the next ranks have the same position and claim, and the rest of their parts is in
  // here too. Only the agent joins parts so, and only those that it finds at a table.
  std::uint32_t followers = 0;
  std::uint64_t withheld_bytes = 0;  // that the worker will publish if the superstep lasts
  // For `polder check`, it tells apart loops that have one site. Ranks need not agree on it.
  std::uint64_t loop_mark = 0;
  POLDER_FIELDS(level, position, parcels, sources, tally, publication, followers, withheld_bytes,
                loop_mark)
};

// What pod-mates may look up until they pass the round after this one. It follows the round, for a
// boundary of the pod that is not split, and only if somebody may need it. Windows need none,
// so one without versions only wakes the agent.
struct Reveal {
  Round round{};
  Versions versions;
  std::uint64_t ticket = 0;  // if it answers a Demand for spans instead
  Blob cells;
  bool is_late = false;  // the versions are what that round of the job has withheld
  POLDER_FIELDS(round, versions, ticket, cells, is_late)
};

// Answered by one Found. A worker has one Read outstanding at a time.
struct Read {
  std::vector<Lookup> lookups;
  POLDER_FIELDS(lookups)
};

// The worker's whole state. It goes on at once.
struct Saved {
  SavePoint point;
  Position position;
  Snapshot state;
  Duration stall{};
  std::optional<Duration>
      pace;  // its longest superstep since the last save, if an Addendum follows
  POLDER_FIELDS(point, position, state, stall, pace)
};

// More spaces for the last save, which can do without them. It comes before the next message that
// keeps its turn. Not for the protocol.
struct Addendum {
  Snapshot spaces;
  POLDER_FIELDS(spaces)
};

// A value that the worker could not compute again. It goes on at once.
struct Observed {
  Position position;
  Blob value;
  // It was read from another worker. A resume, in which all go back, reads it again.
  bool is_derived = false;
  POLDER_FIELDS(position, value, is_derived)
};

// The worker is about to show something outside the job. It waits for CausesSynced, and then
// observes nothing before its pod's next round.
struct AwaitCauses {
  Position position;
  POLDER_FIELDS(position)
};

// The program has asked which ranks share a machine, so it may differ on another number of them.
struct SawSeats {
  POLDER_NO_FIELDS
};

// The program has declared a stencil, whose machines gain by going on through a mate's replay.
struct HasStencil {
  POLDER_NO_FIELDS
};

// The worker waits for a command of its program, and so does not hang. It says this again and
// again.
struct AwaitsCommand {
  POLDER_NO_FIELDS
};

// For people, not for the protocol. Sent about twice a second, and before Done.
struct Account {
  TimeSpent spent;
  std::optional<double> fraction_done;  // if the program's loops tell
  std::optional<ShownProgress> shown;
  std::uint64_t private_bytes = 0;  // of memory
  POLDER_FIELDS(spent, fraction_done, shown, private_bytes)
};

// Digests of the worker's arrays and states at the end of a superstep. Not for the protocol.
struct Footprint {
  std::uint64_t ordinal = 0;  // of its position
  std::vector<std::uint64_t> digests;
  bool is_whole = false;           // or else they are of samples
  std::vector<std::string> names;  // by digest, under `polder check`
  POLDER_FIELDS(ordinal, digests, is_whole, names)
};

// Advice for the user, such as an array that could be closed.
struct Hint {
  std::string text;
  POLDER_FIELDS(text)
};

// Output that waits in the worker for a boundary of the job. The agent shows it if the job fails.
struct Unprinted {
  std::string text;
  bool is_all = false;  // or else it follows the last
  POLDER_FIELDS(text, is_all)
};

// The job fails with this message.
struct Fail {
  std::string message;
  bool awaits_mending = false;  // as in Ending
  // An error that the program has met, and no finding about the job. Other machines try first.
  bool may_be_local = false;
  POLDER_FIELDS(message, awaits_mending, may_be_local)
};

// The worker has passed the job's last round, and will exit.
struct Done {
  Position position;
  POLDER_FIELDS(position)
};

// The worker has come this far, by rounds at its table that the agent has yet to take. The agent
// finds this out for itself.
struct Ahead {
  Position position;
  POLDER_FIELDS(position)
};

}  // namespace from_worker

namespace to_worker {

// What tells whether a program may rightly go on from a save in another way than it did at first.
struct Circumstances {
  std::uint64_t run = 0;
  std::uint64_t facts = 0;               // a digest of the program, its arguments and its settings
  bool may_have_accepted = false;        // changed code or inputs, since a save of an earlier run
  bool may_differ = false;               // from what the last run has shown, as in the Plan
  std::uint64_t timeline = 0;            // see core::timeline
  std::vector<std::uint64_t> ancestors;  // the runs that this one goes on from, oldest first
  bool resumes_a_halt = false;           // so its pods may have begun at different places
  POLDER_FIELDS(run, facts, may_have_accepted, may_differ, timeline, ancestors, resumes_a_halt)
};

// Always the first message.
struct Start {
  Shape shape;
  Rank rank{};
  std::optional<Snapshot> state;                // from a Saved; without it, the program starts anew
  std::map<Level, std::uint64_t> save_every;    // save at each multiple of these supersteps
  bool crowded = false;                         // this host has more workers than cores
  std::uint64_t edition = 0;                    // changes whenever the program's files do
  std::vector<Rank> seat_starts{Rank{}};        // the first rank of each seat
  std::vector<Rank> first_seat_starts{Rank{}};  // the same in the job's first run
  std::vector<from_worker::Footprint> footprints;  // that this rank has left here, oldest first
  bool keeps_observed = false;                     // the agent wants to hear of what it observes
  // What earlier executions observed, in order. Some may be from before the state.
  std::vector<from_worker::Observed> observed;
  std::uint64_t job = 0;
  bool is_rollback = false;  // its pod has run before in this run
  Circumstances circumstances;
  bool wants_addenda = false;
  std::uint64_t stands_still_at = 0;  // after a save at this ordinal, until `polder check` kills it
  POLDER_FIELDS(job, shape, rank, state, save_every, crowded, edition, seat_starts,
                first_seat_starts, footprints, keeps_observed, observed, is_rollback, circumstances,
                wants_addenda, stands_still_at)
};

// Comes as soon as it is complete, which may be long before the worker waits for it. A worker that
// saved between sending and passing a round gets the delivery again, without sending again.
struct Deliver {
  Level level{};
  Round round{};
  std::vector<Parcel> parcels;  // by sender
  std::optional<Tally> total;   // of an open round, without the lines
  POLDER_FIELDS(level, round, parcels, total)
};

using Found = Answers;

// Save at this point, unless it is already behind. Orders add up.
struct SaveAt {
  SavePoint point;
  bool is_periodic = false;  // the next such order cancels it, and so does a save at the job level

  auto operator<=>(const SaveAt&) const = default;
  POLDER_FIELDS(point, is_periodic)
};

// The machine holds at most one save, so the worker may take memory for the next one. This
// stands until the worker saves.
struct RoomToSave {
  Superstep on_disks{};
  POLDER_FIELDS(on_disks)
};

// A pod-mate waits to look up this space. Reveal it, unless the round is past.
struct Demand {
  Round round{};
  SpaceId space{};
  std::uint64_t ticket =
      0;  // if the job's round has withheld it: any worker may ask, and only for `spans`
  std::vector<ByteSpan> spans;
  bool is_late = false;  // nobody waits, but it is time to publish what that round has withheld
  POLDER_FIELDS(round, space, ticket, spans, is_late)
};

// No resume will take back a value that the worker's state rests on.
struct CausesSynced {
  POLDER_NO_FIELDS
};

}  // namespace to_worker

using FromWorker =
    std::variant<from_worker::Send, from_worker::Read, from_worker::Saved, from_worker::Account,
                 from_worker::Hint, from_worker::Fail, from_worker::Done, from_worker::Ahead,
                 from_worker::Footprint, from_worker::Observed, from_worker::Reveal,
                 from_worker::Addendum, from_worker::AwaitCauses, from_worker::SawSeats,
                 from_worker::HasStencil, from_worker::Unprinted, from_worker::AwaitsCommand>;
using ToWorker =
    std::variant<to_worker::Start, to_worker::Deliver, to_worker::Found, to_worker::SaveAt,
                 to_worker::RoomToSave, to_worker::Demand, to_worker::CausesSynced>;

// Whether the agent must hear the message in order with the worker's round buffers.
inline bool keeps_its_turn(const FromWorker& message) {
  return std::holds_alternative<from_worker::Send>(message) ||
         std::holds_alternative<from_worker::Saved>(message) ||
         std::holds_alternative<from_worker::Addendum>(message) ||
         std::holds_alternative<from_worker::Observed>(message) ||
         std::holds_alternative<from_worker::AwaitCauses>(message) ||
         std::holds_alternative<from_worker::Done>(message);
}

class Table;

// A worker's line to its agent: a socket and shared memory, or a queue in the simulator.
class Port : public Allocator {
 public:
  // Without a table, the pod's rounds go over the line as those of the other levels do.
  virtual Table* table() { return nullptr; }

  virtual void send(FromWorker message) = 0;
  virtual ToWorker receive() = 0;  // blocks, and does not return if the agent is gone
};

}  // namespace polder
