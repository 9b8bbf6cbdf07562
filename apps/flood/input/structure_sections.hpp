// A scenario's sections on structures, which get no names here. All calls throw InputError.
#pragma once

#include "input/feed_reader.hpp"
#include "input/terrain.hpp"

namespace flood {

// The problem must have the earlier levees.
Levee read_levee(const Section& section, const Terrain& terrain, const Problem& problem,
                 FeedReader& feeds, Fingerprint& fingerprint,
                 std::vector<Requirement>& requirements);
// For these two, the problem must have its levees.
Pipe read_culvert(const Section& section, const Terrain& terrain, const Problem& problem);
Pipe read_pump(const Section& section, const Terrain& terrain, const Problem& problem,
               FeedReader& feeds);
Breach read_breach(const Section& section, const Section& top, const Terrain& terrain,
                   const Problem& problem, std::optional<Instant> start);

// A structure that would do nothing, as when its height is given from the ground, is refused.
// `place` is its section's.
Requirement stands_above_ground(const Levee& levee, const Terrain& terrain, std::string place);
Requirement lowers_something(const Breach& breach, const Problem& problem, std::string place);

// As a requirement, it stops no job that has begun.
Requirement refusal_of_cut_off(std::string place);

}  // namespace flood
