// The protocol's whole contact with the world: inputs that happen to a machine, and effects that it
// asks for. The agent and the simulator each give these a meaning.
#pragma once

#include <functional>
#include <variant>

#include "model/frame.hpp"
#include "model/lane.hpp"
#include "model/store.hpp"
#include "model/worker_messages.hpp"
#include "protocol/messages/control_messages.hpp"

namespace polder {

// The one thing that the protocol looks at for itself: the table of a running worker, if it has
// one. Reads are answered from its windows.
using TableFinder = std::function<const Table*(Rank)>;

namespace input {

// A frame from a peer. It may be lost, repeated, out of order or malformed.
struct Received {
  Frame frame;
};

// A connection to this address was refused, so no agent is there.
struct Refused {
  std::string address;
};

// Bytes of large frames are coming from this address. Repeated every kFlowNoticeGap.
struct Flowing {
  std::string address;
};

// Something that the agent waits for has made no progress for the cut-off time.
struct Stalled {
  std::string what;  // follows the machine's name
};

// See lifecycle/going_back.hpp.
struct MustGoBack {
  std::string why;
  bool may_have_miswritten = false;  // as in Ending
};

struct WorkerSaid {
  Rank rank{};
  FromWorker message;
};

// Comes after all that the worker said. Never for a worker that StopWorker ended.
struct WorkerEnded {
  Rank rank{};
  bool success = false;     // exit status 0
  bool killed = false;      // by a signal that as a rule comes from outside
  std::string how;          // as in "exited with status 3: <the end of its standard error>"
  bool has_lapsed = false;  // its lease has, which killed it
};

// Some worker is about to write or remove a file. Comes before all that it says afterwards.
struct FileChanged {
  bool follows_a_loop = false;  // or is in one. Otherwise the program may only be starting
  bool is_unnoted = false;      // the note that later replays go by could not be written
};

// A key under kWatchedPrefix. May be late, repeated or stale, but the newest comes in the end.
struct StoreChanged {
  StoreEntry entry;
};

// The answer to ListStore. A failed listing has none.
struct StoreListed {
  std::string prefix;
  std::vector<StoreEntry> entries;
};

// The store gave a definite answer to a transaction, whichever it was.
struct StoreAnswered {};

// Whenever that changes. It is sound until then.
struct StoreExamined {
  StoreHealth health{};
};

struct FileWritten {
  SaveFile file;
};

struct RecordWritten {
  DiskRecord record;
  std::string shortfall;  // why the archive does not name that job save yet, if so
};

// The answer to WriteCauses, in the same order.
struct CausesWritten {};

struct FileRead {
  SaveFile file;
  std::optional<Frame> image;  // none if the file is missing or corrupt
  std::string complaint;       // about the archive's copy
};

// The answer to Spill.
struct Spilled {
  Seat seat{};
  Blob pieces;
  Blob copies;  // one for each
};

// A write failed, as on a full disk.
struct DiskFailed {
  std::string reason;
  bool is_of_archive = false;  // so no other machine would do better
  bool has_hung = false;       // and may yet wake. This is said again for as long as it hangs
};

// Whether its task has got no further for kDiskStandsAfter.
struct DiskStands {
  bool stands = false;
};

struct ShortOfMemory {
  std::string message;  // for the job's failure, if other machines do no better
};

// The answer to Print, in the same order: all its lines are written.
struct Printed {
  bool is_only_kept = false;  // on this disk, for a launcher that is away, and in no archive
};

// Or else this, after which nothing more is printed.
struct PrintFailed {
  std::string reason;
};

// The answer to DeliverResults, also if the agent has given up on that.
struct ResultsDelivered {
  SavePoint point;
};

// All but the link's, which the protocol takes itself.
struct Gauged {
  MachineFigures figures;
};

// The agent has had to queue for a core for a tenth of the last second.
struct Starved {};

// The private memory of one seat's workers, in steps so coarse that a change is worth telling.
struct Weighed {
  std::uint64_t bytes = 0;
};

// For this machine's record, unless that has a later version.
struct EntrySet {
  std::string name;
  NamedEntry entry;
};

struct FinishNoted {
  Finishing finishing;
};

struct StopAsked {};   // save the job and halt it
struct DrainAsked {};  // move this machine's ranks away, and leave

}  // namespace input

using Input =
    std::variant<input::Received, input::Refused, input::WorkerSaid, input::WorkerEnded,
                 input::StoreChanged, input::StoreListed, input::StoreAnswered,
                 input::StoreExamined, input::FileWritten, input::RecordWritten,
                 input::CausesWritten, input::FileRead, input::Spilled, input::DiskFailed,
                 input::Printed, input::PrintFailed, input::Gauged, input::Weighed,
                 input::StopAsked, input::FinishNoted, input::DrainAsked, input::Flowing,
                 input::Stalled, input::MustGoBack, input::ResultsDelivered, input::EntrySet,
                 input::FileChanged, input::DiskStands, input::Starved, input::ShortOfMemory>;

namespace effect {

struct Transmit {
  std::string address;
  Lane lane{};
  Frame frame;
};

// Drop the step lane's connections to that machine, and dial again. Frames on them may be lost.
struct Redial {
  std::string address;
  bool with_bulk_lane = false;
};

struct StartWorker {
  Rank rank{};
};

// It is about to count as hung. Show its stack, or say AwaitsCommand for it if a debugger holds it.
struct ExamineWorker {
  Rank rank{};
};

// Kill it. Nothing more that it said may be passed on.
struct StopWorker {
  Rank rank{};
};

struct TellWorker {
  Rank rank{};
  ToWorker message;
};

// Tried once. The protocol asks again if it still needs to.
struct Transact {
  Transaction transaction;
};

struct ListStore {
  std::string prefix;
};

// The machines that should keep the store from now on, and this machine's way to them.
struct ChooseKeepers {
  std::vector<Member> keepers;
  std::vector<std::string> block;  // the addresses of its pod, or of a spare's home pod
};

// Disk effects are carried out in order, and each is synced before the next begins.
struct WriteFile {
  SaveFile file;
  Frame image;
};

struct ReadFile {
  SaveFile file;
  bool in_place = false;  // its pieces are verified, but stay on the disk
};

struct DeleteFile {
  SaveFile file;
};

struct WriteRecord {
  DiskRecord record;
};

// Changes this machine's copy of the cause log, and syncs that. It keeps no order with other disk
// effects.
struct WriteCauses {
  enum class Mode : std::uint8_t {
    kBegin,    // with the whole log. Those of earlier runs go
    kAppend,   // with what is new
    kReplace,  // with the whole log, after a job save. All others go
    kErase,    // the job has finished
  };

  Mode mode{};
  CauseLog log;
  bool is_for_archive = false;  // too, if there is one
};

// Copies pieces of a seat's log to the disk, for as long as the copies are held. Needs no sync.
struct Spill {
  Seat seat{};
  Blob pieces;
};

// To standard output, in order. It may take any time.
struct Print {
  std::vector<Printout> lines;
  Round round{};
  std::uint64_t place = 0;  // how many bytes the run has printed before them
  JobId job{};
  std::uint64_t run = 0;
};

// No replay from this save will write the files that the workers wrote before it, so those must
// leave the host before the save does. Only under `Settings::delivers_results`.
struct DeliverResults {
  Save save;
};

// For the job's history. `kind` is one of plan, void, fault, error, slow, view, rollback, restart,
// kept, replayed, save, job_save, protected, finish, fail and halt. Only one machine notes each.
struct Note {
  std::string kind;
  std::string text;
  std::optional<Pod> pod;
  std::map<std::string, std::int64_t> numbers;
};

// The last effect. Without an ending the job goes on without this machine: it was drained, or it
// was evicted or too slow, and may come back under a new id.
struct Exit {
  std::optional<Ending> ending;
  std::optional<DiskRecord> once_printed;  // to write last, if every Print has succeeded by then
  std::string sickness;                    // if it should be kept out for a while
};

// Gives the disk, and the archive, a task that only shows whether they answer.
struct TryDisk {};

}  // namespace effect

using Effect =
    std::variant<effect::Transmit, effect::Redial, effect::StartWorker, effect::StopWorker,
                 effect::ExamineWorker, effect::TellWorker, effect::Transact, effect::ListStore,
                 effect::ChooseKeepers, effect::WriteFile, effect::ReadFile, effect::DeleteFile,
                 effect::WriteRecord, effect::WriteCauses, effect::Spill, effect::Print,
                 effect::DeliverResults, effect::Note, effect::Exit, effect::TryDisk>;

}  // namespace polder
