// A stretch is what a worker does between two of its positions. Its agent orders changes to files
// by them (agent/changes, agent/results). Both calls cost nothing in a stretch without a change.
#pragma once

#include "model/position.hpp"

namespace polder::worker {

// Before the round leaves, so that no other worker gets further first.
void note_sending(const Position& position);

void note_arrival(const Position& position);

}  // namespace polder::worker
