// Where a program is in its loops, and how it finds its way back there after a rollback.
//
// On that way, a loop that ran out yields nothing. One that was left early yields the superstep
// that left it once more, with its values handed back and no effects, so that the program leaves it
// the same way. That is a reprise.
#pragma once

#include "model/bytes.hpp"
#include "model/collectives.hpp"
#include "model/snapshot.hpp"
#include "worker/arrays/layouts.hpp"
#include "worker/collectives/requests.hpp"
#include "worker/loops/exit_budget.hpp"
#include "worker/loops/journal.hpp"

namespace polder::worker {

std::string site_text(core::Site site);  // as in "model.cpp:12"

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
  Journal journal;                 // of this superstep, outside its inner loops
  POLDER_FIELDS(level, site, count, number, phase, collectives, loops_opened, trail, sites, journal)

  bool has_ended() const { return number == count; }

  core::StepId id{};
  Requests requests;                   // a save holds them in a space of their own
  std::vector<Relayout> relayouts;     // for the boundary, before which no inner loop may then come
  std::uint64_t relayouts_before = 0;  // the catalog's count when this loop opened
  std::size_t sights_before = 0;       // that outer journals had by then
  std::size_t sights_before_views = 0;  // those and the ones of this superstep's inner loops
  ExitBudget exits;                     // of its inner loops
  const void* opener = nullptr;         // see core::note_opener
};

// Its functions throw UsageError.
class LoopStack {
 public:
  LoopStack() : frames_(1) {}

  // The program starts again from main, and must arrive at these frames. If another edition of it
  // saved them, its loops may have moved in the source.
  void reenter(std::vector<LoopFrame> saved, bool same_edition);
  bool reentering() const { return way_in_.has_value(); }
  bool in_reprise() const { return !reprises_.empty(); }
  bool in_reprise_with_gap() const { return in_reprise() && reprises_.back().exit.has_gap; }
  bool has_reprise_ended_loop() const { return reprises_.back().has_ended_loop; }
  void require_arrived() const;
  std::vector<LoopFrame> start_afresh();  // instead, and returns the saved frames

  // Whether the loop has a frame, which is then the innermost. A finished loop has none.
  bool open(Level level, Index count, core::Site site);
  bool end_reprise(core::Ending ending);  // the same, for the loop of the reprise
  void end_loop(core::StepId step);
  void advance(core::Ending ending);  // the innermost loop, to its next superstep
  core::Iteration yield();            // that superstep; or closes the loop, if it has no more

  std::span<LoopFrame> frames() { return std::span(frames_).first(depth() + 1); }
  LoopFrame& innermost() { return frames_[depth()]; }
  bool outside_loops() const { return depth() == 0; }
  LoopFrame& find(core::StepId step);
  const std::vector<LoopFrame>& save() const { return frames_; }

  // These are about the innermost journal. On the way back in, only a reprise may take a view.
  Journal& journal() { return innermost().journal; }
  void note_view();
  void note_wait();
  // None if a reprise asks, after a view, for what its superstep had not asked for.
  std::optional<Bytes> replay(std::uint64_t source);
  // The same if the next value is from that source. On arrival, they come from the frame's first.
  std::optional<Bytes> replay_if_next(std::uint64_t source);
  std::uint64_t loops_opened() {
    return way_in_ ? way_in_->loops_opened : innermost().loops_opened;
  }

  // See StandIns. Each lives as long as the journal that has its number. On the way back in they
  // are empty, as the save still holds them.
  std::vector<Chain>& sights() { return sights_; }

  std::string describe() const;
  std::optional<double> fraction_done() const;

 private:
  // How far the program has come in the saved frame at `depth`.
  struct WayIn {
    std::size_t depth = 0;
    std::uint64_t loops_opened = 0;
    std::uint64_t trail = 0;
    std::uint64_t sites = 0;
    Journal::Place place;
  };

  // How a superstep left its loop. In the outer journal, its frame follows.
  struct Exit {
    bool has_viewed = false;
    bool has_gap = false;      // only in saves of 0.3.0: see OldExits
    std::uint64_t sights = 0;  // in all journals
    std::uint64_t bytes = 0;   // of cells
    POLDER_FIELDS(has_viewed, has_gap, sights, bytes)
  };

  struct Reprise {
    Exit exit;
    WayIn outer;
    bool has_ended_loop = false;  // as a program does that has since given up its `break`
  };

  std::size_t depth() const { return way_in_ ? way_in_->depth : frames_.size() - 1; }
  bool reopen(Level level, Index count, std::string site);
  bool enter_if_open(std::string site);
  bool has_retraced() const;
  void record_exit();
  [[noreturn]] void refuse_way_in() const;

  std::vector<LoopFrame> frames_;  // those of reprises stand among the saved ones
  std::optional<WayIn> way_in_;
  Journal::Place arrival_;  // in the journal of the superstep that follows the save
  std::vector<Reprise> reprises_;
  std::vector<Chain> sights_;
  bool same_edition_ = true;
  core::StepId last_id_{};
};

}  // namespace polder::worker
