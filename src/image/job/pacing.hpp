// When the ranks of a job may pace themselves by the clock (src/mpi/core/pacer.hpp).
//
// While they do, timing decides at which boundary a message travels. That shows only in what needs
// an order among ranks: a wildcard, a test, or the lines of a second rank. A rank that comes to
// such a thing *rests* until the whole job stands still. Each rank has then come as far as its
// messages let it, whatever the timing was, and the job goes on from there without pacing.
#pragma once

#include "image/job/rounds.hpp"
#include "image/machine/address_space.hpp"

namespace polder::image {

class Pacing {
 public:
  void attach(Address board) { board_ = board; }
  gate::Board& board() { return board_ != 0 ? *at<gate::Board>(board_) : before_start_; }

  void note_lines();
  bool withholds_lines() { return board().is_paced && board().rank != 0; }
  // The rank has nothing to do in this superstep. Jobs in which that is rare need no pacing.
  void note_idle() { ++idle_supersteps_; }

  Activity before_boundary();
  void after_boundary(const Rounds& rounds);
  // If so, the last boundary's standstill is no deadlock.
  bool has_just_ended() const { return has_just_ended_; }

  POLDER_FIELDS(board_, idle_supersteps_, ordered_supersteps_left_)

 private:
  Address board_ = 0;
  gate::Board before_start_;
  int idle_supersteps_ = 0;
  int ordered_supersteps_left_ = 0;
  bool has_just_ended_ = false;
};

}  // namespace polder::image
