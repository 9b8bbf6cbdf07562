// A stretch is what a worker does between two of its positions. Its agent orders changes to files
// by them (files/changes, files/results). The calls cost nothing while no file is changed.
#pragma once

#include "model/position.hpp"
#include "worker/loops/saved_streams.hpp"

namespace polder::worker {

// Before the round leaves, so that no other worker gets further first.
void note_sending(const Position& position);

void note_arrival(const Position& position);

// After the last boundary. What the program writes from then on goes to the files themselves.
void note_finish();

// Before a save: puts what the worker has written on disk.
SavedStreams sync_changed_files();

}  // namespace polder::worker
