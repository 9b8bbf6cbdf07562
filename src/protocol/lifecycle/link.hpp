// How one run of a job hangs on the runs before it. The plan makes the link, every record of the
// run holds it, and nothing changes it. The run's job saves and its end follow the link in the
// order of their supersteps, so they need no links of their own, and a record does not grow with
// them. It outlives a release: see docs/formats.md before changing it.
#pragma once

#include <map>
#include <vector>

#include "model/ids.hpp"

namespace polder {

// An earlier run that a plan has seen. Beyond that job save, it is a history of its own.
struct FollowedRun {
  Superstep job_save{};
  bool is_ancestor = false;  // or else it was passed over, or given up with --resume-from

  bool operator==(const FollowedRun&) const = default;
  POLDER_FIELDS(job_save, is_ancestor)
};

struct ChainLink {
  // An earlier run whose files are of this history: its job saves up to a superstep, and perhaps
  // what its halt wrote up to a round of the job.
  struct Source {
    std::uint64_t run = 0;
    Superstep superstep{};
    bool has_halt_saves = false;
    Round passed{};

    bool operator==(const Source&) const = default;
    POLDER_FIELDS(run, superstep, has_halt_saves, passed)
  };

  std::uint64_t parent = 0;  // the id of a run, which ends in the digest of its link. 0 for none
  std::uint64_t anchor = 0;  // the last ancestor that had printed or saved anything
  Superstep superstep{};     // these two as the run began
  Round printed{};
  bool accepts_a_change = false;  // so its program or inputs may not be its parent's
  std::vector<Source> sources;    // the one that it began from comes first
  std::map<std::uint64_t, FollowedRun> followed;

  bool descends_from(std::uint64_t run) const {
    const auto found = followed.find(run);
    return found != followed.end() && found->second.is_ancestor;
  }
  bool follows(std::uint64_t run, Superstep job_save) const {
    const auto found = followed.find(run);
    return found != followed.end() && found->second.job_save >= job_save;
  }

  bool operator==(const ChainLink&) const = default;
  POLDER_FIELDS(parent, anchor, superstep, printed, accepts_a_change, sources, followed)
};

}  // namespace polder
