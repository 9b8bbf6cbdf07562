// Which parts of a job one machine has run. It travels behind the files that the machine wrote in
// them, so whoever has a stay has those files too.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "model/ids.hpp"

namespace polder::results {

// A rank's way from one position to another, both as Position::ordinal.
struct Span {
  Rank rank{};
  std::uint64_t from = 0;
  std::uint64_t to = 0;
  bool begins_run = false;  // no machine had the rank before in this run
  bool ends_run = false;    // nor after

  bool operator==(const Span&) const = default;
  POLDER_FIELDS(rank, from, to, begins_run, ends_run)
};

struct Stay {
  MachineId machine{};
  std::uint64_t edition = 0;  // a higher one replaces it
  std::string host;
  std::uint64_t run = 0;
  Pod pod{};
  ViewNumber view{};  // its latest
  std::vector<Span> spans;
  bool is_over = false;
  std::set<std::uint64_t> ancestors;  // of that run
  bool has_removed_books = false;     // a worker has, with the launcher's folder
  std::set<Seat> seats;               // that it has filled

  bool operator==(const Stay&) const = default;
  POLDER_FIELDS(machine, edition, host, run, pod, view, spans, is_over, ancestors,
                has_removed_books, seats)
};

}  // namespace polder::results
