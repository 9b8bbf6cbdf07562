// The observed values that lines and Zarr writes may rest on, since the last job save. A resume
// replays them, and so shows nothing that contradicts the last run. See journal/causes-on-disk.md.
//
// A log is always closed: it has all that was observed before any of its values, in any pod. A
// value that has left its seat is never taken back within a run, so two logs of one run never
// disagree.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "model/position.hpp"
#include "protocol/identity.hpp"
#include "protocol/messages/entries.hpp"
#include "protocol/observations/observed_values.hpp"

namespace polder {

// The entry with the mark of the longest log that a line or a Zarr write may rest on.
inline constexpr const char* kShownCausesEntry = "output.causes";

inline constexpr std::size_t kPositionBytes = 64;  // in a message, roughly
inline constexpr std::size_t kEndlessRoom = ~std::size_t{0};

// What a pod's workers observed at one position. Each rank's values are in order.
struct ObservedAt {
  Position position;
  ObservedValues values;

  bool operator==(const ObservedAt&) const = default;
  POLDER_FIELDS(position, values)
};

// All that one pod observed at the ordinals in [from, until), but for what a job save has passed.
struct PodCauses {
  std::uint64_t from = 0;
  std::uint64_t until = 0;
  std::map<std::uint64_t, ObservedAt> observed;  // by ordinal

  void add(Rank rank, const Position& position, std::string_view value);
  std::size_t bytes() const;
  // It ends sooner, between two positions, once it has filled the room.
  PodCauses part(std::uint64_t begin, std::uint64_t end,
                 std::size_t room_bytes = kEndlessRoom) const;
  void extend(const PodCauses& more);  // unless that would leave a gap
  void drop_before(std::uint64_t ordinal);

  bool operator==(const PodCauses&) const = default;
  POLDER_FIELDS(from, until, observed)
};

// How far a log goes.
struct CauseExtent {
  Round round{};                       // it has the causes of all lines up to this job round
  std::map<Pod, std::uint64_t> until;  // as in PodCauses
  std::uint64_t author = 0;            // the last run that added to it, if any

  // It grows with each addition to a log, through all runs of one history.
  NamedEntry mark() const;
  std::uint64_t of(Pod pod) const { return until.contains(pod) ? until.at(pod) : 0; }
  bool has_values_of(const CauseExtent& other) const;
  bool includes(const CauseExtent& other) const {
    return round >= other.round && has_values_of(other);
  }

  bool operator==(const CauseExtent&) const = default;
  POLDER_FIELDS(round, until, author)
};

struct CauseLog {
  JobId job{};
  std::uint64_t run = 0;
  Round round{};  // as in CauseExtent
  std::map<Pod, PodCauses> pods;
  std::uint64_t author = 0;  // as in CauseExtent

  CauseExtent extent() const;
  CauseLog between(const CauseExtent& known, const CauseExtent& end,
                   std::size_t room_bytes = kEndlessRoom) const;
  CauseLog beyond(const CauseExtent& known) const { return between(known, extent()); }
  void extend(const CauseLog& more);

  // Drops what was observed before that job save. False if there was nothing.
  bool trim(Superstep job_save);

  // Enough to choose a log by: only each pod's last position, and no values.
  CauseLog outline() const;

  bool operator==(const CauseLog&) const = default;
  POLDER_FIELDS(job, run, round, pods, author)
};

// Adds it to the log of its run, if there is one.
void add_to(std::vector<CauseLog>& logs, CauseLog log);

}  // namespace polder
