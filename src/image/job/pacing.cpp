#include "image/job/pacing.hpp"

#include <utility>

namespace polder::image {
namespace {

constexpr int kIdleSuperstepsForPacing = 4;

// A standstill costs about one step, so a program that often needs order is not paced in between.
constexpr int kSuperstepsAfterOrder = 32;

}  // namespace

void Pacing::note_lines() { board().has_new_lines |= board().rank != 0; }

Activity Pacing::before_boundary() {
  if (board().is_paced) return 0;
  const bool has_new_lines = std::exchange(board().has_new_lines, false);
  if (board().needs_order || has_new_lines) {
    ordered_supersteps_left_ = kSuperstepsAfterOrder;
    idle_supersteps_ = 0;
  }
  idle_supersteps_ = std::min(idle_supersteps_, kIdleSuperstepsForPacing);
  if (ordered_supersteps_left_ == 0)
    return idle_supersteps_ == kIdleSuperstepsForPacing ? kWantsPacing : Activity{};
  --ordered_supersteps_left_;
  return kNeedsOrder;
}

void Pacing::after_boundary(const Rounds& rounds) {
  gate::Board& board = this->board();
  board.others_talk = rounds.any(kHasSent) && rounds.any(kTalksOn);
  has_just_ended_ = board.is_paced && (rounds.is_stuck() || rounds.any(kFails));
  if (has_just_ended_) {
    board.is_paced = false;
    ++board.standstills;
    idle_supersteps_ = 0;
  } else if (rounds.was_of_job() && rounds.any(kWantsPacing) && !rounds.any(kNeedsOrder | kFails)) {
    board.is_paced = true;
  }
}

}  // namespace polder::image
