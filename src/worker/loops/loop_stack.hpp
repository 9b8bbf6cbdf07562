// Where a program is in its loops, and how it finds its way back there after a rollback.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "model/bytes.hpp"
#include "model/collectives.hpp"
#include "model/operations.hpp"
#include "worker/arrays/layouts.hpp"

namespace polder::worker {

// Where a value in a journal came from. Saves hold these numbers.
enum class ValueKind : std::uint8_t {
  kArray,
  kState = 2,
  kMailbox,
  kPredecessor = 13,
  kLayouts,
  kObserved
};

// `detail` is the value's size, wherever the caller has fixed that.
inline std::uint64_t source_of_value(ValueKind kind, std::size_t number, std::uint64_t detail = 0) {
  return detail << 20 | index(kind) << 16 | number;
}

using Reread = std::function<void(std::span<std::byte> out)>;

// One open loop, in its current superstep. The outermost frame stands for the job itself.
struct LoopFrame {
  enum class Phase : std::uint8_t { kRunning, kArrived, kPassed };

  Level level{};
  std::string site;
  Index count = 0;  // negative if open-ended
  Index number = 0;
  Phase phase = Phase::kRunning;
  Collectives collectives;
  std::uint64_t loops_opened = 0;  // in this superstep
  std::uint64_t trail = 0;         // a fingerprint of those loops' levels and counts
  std::uint64_t sites = 0;         // and one of where they stand in the source
  std::string journal;             // the values got in this superstep, outside its inner loops
  POLDER_FIELDS(level, site, count, number, phase, collectives, loops_opened, trail, sites, journal)

  // The end of the journal. Only a save in an inner loop needs it. So until one opens, or the
  // values can change, a large read is kept as the way to read it again.
  struct Deferred {
    std::string before;
    std::size_t size = 0;
    Reread reread;
  };
  std::vector<Deferred> deferred;
  std::string after_deferred;
  core::StepId id{};
  std::vector<Relayout> relayouts;     // for the boundary, before which no inner loop may then come
  std::uint64_t relayouts_before = 0;  // the catalog's count when this loop opened
  bool viewed = false;  // then no inner loop may follow, and so no save falls in this superstep
};

bool has_value_of(ValueKind kind, const LoopFrame& frame);  // in its journal

// Its functions throw UsageError.
class LoopStack {
 public:
  LoopStack() : frames_(1) {}

  // The program starts again from main, and must arrive at these frames. If another edition of it
  // saved them, its loops may have moved in the source.
  void reenter(std::vector<LoopFrame> saved, bool same_edition);
  bool reentering() const { return way_in_.has_value(); }
  void require_arrived() const;
  std::vector<LoopFrame> start_afresh();  // instead, and returns the saved frames

  // Whether the loop has a frame, which is then the innermost. A finished loop has none.
  bool open(Level level, Index count, core::Site site);
  void advance(bool leave);  // the innermost loop, to its next superstep
  core::Iteration yield();   // that superstep; or closes the loop, if it has no more

  std::span<LoopFrame> frames() { return std::span(frames_).first(depth() + 1); }
  LoopFrame& innermost() { return frames_[depth()]; }
  bool outside_loops() const { return depth() == 0; }
  LoopFrame& find(core::StepId step);
  const std::vector<LoopFrame>& save() const { return frames_; }

  // `source` says what a value came from, so that a different way in is noticed.
  void record(std::uint64_t source, Bytes value);
  void record(std::uint64_t source, Bytes value, Reread reread);
  void settle();  // before a boundary that an inner loop may follow
  Bytes replay(std::uint64_t source);
  // The same if the next value is from that source. On arrival, the next is the frame's first.
  std::optional<Bytes> replay_if_next(std::uint64_t source);
  std::uint64_t loops_opened() {
    return way_in_ ? way_in_->loops_opened : innermost().loops_opened;
  }

  std::string describe() const;
  std::optional<double> fraction_done() const;

 private:
  // How far the program has come in the saved frame at `depth`.
  struct WayIn {
    std::size_t depth = 0;
    std::uint64_t loops_opened = 0;
    std::uint64_t trail = 0;
    std::uint64_t sites = 0;
    std::size_t journal_at = 0;
  };

  std::size_t depth() const { return way_in_ ? way_in_->depth : frames_.size() - 1; }
  bool reopen(std::string_view signature, std::string site);
  [[noreturn]] void refuse_way_in() const;

  std::vector<LoopFrame> frames_;
  std::optional<WayIn> way_in_;
  bool same_edition_ = true;
  core::StepId last_id_{};
};

}  // namespace polder::worker
