// One seat's part of a save. This is also the content of a job save's file: see docs/formats.md
// before changing anything that it holds.
#pragma once

#include "model/frame.hpp"
#include "protocol/messages/records.hpp"
#include "protocol/messages/round_messages.hpp"

namespace polder {

// What a seat sent in one round, kept until nobody can need it again.
struct LogEntry {
  Count count;
  std::map<Seat, Batch> batches;
  std::optional<std::set<Seat>> sources;  // of a closed round
  std::uint64_t bytes = 0;
  POLDER_FIELDS(count, batches, sources, bytes)
};

using Log = std::map<Round, LogEntry>;

// What a seat's workers published in one round.
using Publication = std::map<Rank, Versions>;

struct Image {
  Save save;
  std::map<Rank, Snapshot> states;
  std::map<Level, Log> logs;  // empty in a line
  std::map<Level, std::map<Round, Publication>> publications;
  POLDER_FIELDS(save, states, logs, publications)
};

}  // namespace polder
