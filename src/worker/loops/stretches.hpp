// A stretch is what a worker does between two of its positions. Its agent orders changes to files
// by them (agent/changes, agent/results). The calls cost nothing while no file is changed.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "model/position.hpp"

namespace polder::worker {

// Before the round leaves, so that no other worker gets further first.
void note_sending(const Position& position);

void note_arrival(const Position& position);

// Where the open streams write next, by their files' names and then in their descriptors' order.
using StreamPlaces = std::map<std::string, std::vector<std::uint64_t>>;

// Before a save or the job's end: puts what the worker has written on disk.
StreamPlaces sync_changed_files();

// Ends the way back to a save, whose streams then go on where they were. `arrive` notes the
// arrival.
void return_streams_to(StreamPlaces places, const std::function<void()>& arrive);

}  // namespace polder::worker
