// The names of the spaces in a worker's saves and publications.
#pragma once

#include "model/snapshot.hpp"

namespace polder {

enum class SpaceKind : std::uint8_t {
  kArray,
  kControl,  // the position, loops, journals and pending writes
  kState,
  kMailbox,
  kOwnParcel,  // what a worker sent itself in a split round, by level
  kFrozen,     // an array as it was at `arrive`
  kInputs,     // the agent's records and copies of the files that the job has read
  kSight,      // what a view showed in a superstep that left its loop
  kPages,      // a stretch of memory, whose pages are numbered by their addresses
  kField,      // a worker's box of a stencil's field, as it was at the job's last boundary
  kOnDemand,   // the same of an array with Access::kOpenOnDemand
};

inline constexpr std::size_t kMaxDeclarations = 0xffff;

inline SpaceId space_id(SpaceKind kind, std::size_t number = 0, Level level = {}) {
  return static_cast<SpaceId>(index(kind) << 24 | index(level) << 16 | number);
}

inline SpaceKind kind_of(SpaceId space) { return static_cast<SpaceKind>(index(space) >> 24); }
// Whether a round may leave it out, so that its owner must answer reads.
inline bool may_be_withheld(SpaceId space) {
  return kind_of(space) == SpaceKind::kField || kind_of(space) == SpaceKind::kOnDemand;
}
inline std::size_t number_of(SpaceId space) { return index(space) & kMaxDeclarations; }

}  // namespace polder
