// The collectives of a superstep that need work from the worker at the boundary: before its tally
// leaves, once the total is back, or in further rounds. Those that need none are in `Collectives`.
#pragma once

#include "model/collectives.hpp"

namespace polder::worker {

class Catalog;

struct Request {
  // Saves hold these numbers.
  enum class Form : std::uint8_t { kEach, kBefore, kPlace, kFetch, kEachBySlices };

  // What all members, and all calls of one member, must agree on.
  struct Terms {
    Form form{};
    Collective::Kind kind{};
    core::Type type{};
    std::uint64_t width = 0;  // of a row that is reduced element by element
    core::ArrayId array{};    // of a fetch
    bool operator==(const Terms&) const = default;
    POLDER_FIELDS(form, kind, type, width, array)
  };

  Terms terms;
  std::string given;  // rows, or a reduction's `value`, or the indices of points
  POLDER_FIELDS(terms, given)
};

using Requests = std::map<core::StateId, Request>;  // by the state that gets the result

Request::Form form_of_row(std::size_t width, std::size_t members);
std::string describe(const Request& request, Catalog& catalog);  // for a claim
bool has_fetch(const Requests& requests);
bool has_fetch_from_field(const Requests& requests);

// In a large group, a long row is reduced in instalments, one to a round, so that no agent's loop
// is held up by it. The boundary's own round is number 0.
std::size_t rounds_for(const Requests& requests);
void contribute(const Requests& requests, std::size_t round, Rank self, Collectives& tally);
void take_results(const Requests& requests, std::size_t round, Rank self, const Collectives& total,
                  Catalog& catalog);

}  // namespace polder::worker
