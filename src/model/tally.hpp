// What a round gathers from every member of a group, and hands back to all of them.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "model/collectives.hpp"
#include "model/ids.hpp"

namespace polder {

// What a rank thinks that the round is for, in words, such as "ending superstep 7 of heat.cpp:31,
// with a sum". Members that disagree have mismatched loops or collectives.
struct Claim {
  Rank rank{};
  std::string doing;
  POLDER_FIELDS(rank, doing)
};

// The message for the user, if the two disagree.
std::optional<std::string> mismatch(const Claim& a, const Claim& b);

// A line of the program's output. Lines travel in job-level rounds only.
struct Line {
  Rank rank{};
  std::string text;
  POLDER_FIELDS(rank, text)
};

struct Tally {
  Claim claim;
  bool wrote = false;  // somebody wrote to an array that is open at this level
  Collectives collectives;
  std::vector<Line> lines;  // by rank, then in program order
  POLDER_FIELDS(claim, wrote, collectives, lines)
};

// Of the parts whose size the program decides.
std::size_t size_of(const std::vector<Line>& lines);
std::size_t size_of(const Collectives& collectives);

// Associative and commutative. The claims must agree.
void merge(Tally& into, const Tally& other);

}  // namespace polder
