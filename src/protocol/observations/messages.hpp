// What the machines of a pod say to each other about observed values, and the footprints that
// may rest on them.
#pragma once

#include <map>
#include <optional>
#include <variant>
#include <vector>

#include "model/worker_messages.hpp"

namespace polder {

// What a seat's workers have observed, in the order in which their agent heard of it. No entry
// depends on a later one, so every prefix is the history of some run.
struct ObservationLog {
  struct Entry {
    Rank rank{};
    from_worker::Observed observed;
    POLDER_FIELDS(rank, observed)
  };

  ViewNumber view{};        // the last in which it was the seat's log
  std::uint64_t first = 0;  // the number of the first entry that is still here
  std::uint64_t floor = 0;  // it serves no start from an earlier ordinal
  std::vector<Entry> entries;

  std::uint64_t end() const { return first + entries.size(); }
  POLDER_FIELDS(view, first, floor, entries)
};

using ObservedByRank = std::map<Rank, std::vector<from_worker::Observed>>;

// Part of a log, for a machine that is to hold it. With no entries, it only asks for a receipt.
struct LogShipment {
  Seat seat{};
  std::uint32_t attempt = 0;
  bool is_first = false;  // the sender has nothing before it
  ObservationLog part;
  std::uint64_t whole_at = 0;  // the end that a log must reach before it replaces another

  POLDER_FIELDS(seat, attempt, is_first, part, whole_at)
};

struct LogReceipt {
  Seat seat{};
  std::uint32_t attempt = 0;
  std::optional<std::uint64_t> end;  // none if it has no log of this view
  POLDER_FIELDS(seat, attempt, end)
};

// For each view, the machines that held each seat's log in it. None if no value can have left a
// seat in that view.
using HolderHistory = std::map<ViewNumber, std::map<Seat, std::vector<MachineId>>>;

// From a machine to its leader: what it brings into this view.
struct LogTestimony {
  bool observes = false;     // it knows that the pod's program has observed something
  bool is_informed = false;  // it would know, if a value had ever left its seat
  std::map<Seat, ViewNumber> logs;
  HolderHistory history;  // no view ran that it lacks between its first and its last
  bool has_ruling = false;
  POLDER_FIELDS(observes, is_informed, logs, history, has_ruling)
};

// From the leader: where each seat's log comes from in this view.
struct LogRuling {
  std::map<Seat, MachineId> sources;  // none if all logs start empty
  bool is_lost = false;               // some seat's log may be on no machine
  bool observes = false;
  bool all_know =
      false;  // every seated machine has this ruling, and knows that the program observes

  bool operator==(const LogRuling&) const = default;
  POLDER_FIELDS(sources, is_lost, observes, all_know)
};

// For the holders of one seat, in any view.
struct FootprintBatch {
  std::vector<std::pair<Rank, from_worker::Footprint>> footprints;
  POLDER_FIELDS(footprints)
};

struct ObservationMessage {
  using Body = std::variant<LogShipment, LogReceipt, LogTestimony, LogRuling, FootprintBatch>;

  ViewNumber view{};  // the sender's; messages of other views are dropped
  Body body;
  POLDER_FIELDS(view, body)
};

}  // namespace polder
