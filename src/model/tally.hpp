// What a round gathers from every member of a group, and hands back to all of them.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "model/bytes.hpp"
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

// A line of the program's output, while it waits for its round.
struct Line {
  Rank rank{};
  std::string text;
  POLDER_FIELDS(rank, text)
};

// All lines of one rank in a round, each with its newline. They travel in job-level rounds only.
struct Printout {
  Rank rank{};
  Blob text;
  POLDER_FIELDS(rank, text)
};

// Whatever the program can make large is in pieces, which agents pass on without touching them.
struct Tally {
  Claim claim;
  bool wrote = false;  // somebody wrote to an array that is open at this level
  Collectives collectives;
  std::vector<Printout> lines;                                // by rank
  std::map<core::StateId, std::map<Rank, Blob>> large_parts;  // left out of `collectives`
  POLDER_FIELDS(claim, wrote, collectives, lines, large_parts)
};

// One worker's.
Tally make_tally(bool wrote, Collectives collectives, const std::vector<Line>& lines,
                 Allocator& allocator);

// What a collective gives, once the tally is the whole group's. It reuses the memory of `result`.
void write_result(const Tally& total, core::StateId state, std::string& result);

std::string text_of(const std::vector<Printout>& lines);

// Of the parts whose size the program decides.
std::size_t size_of(const std::vector<Printout>& lines);
std::size_t gathered_bytes(const Tally& tally);

// Associative and commutative. The claims must agree.
void merge(Tally& into, const Tally& other);

}  // namespace polder
