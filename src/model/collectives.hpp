// The partial results of one round's reductions, broadcasts and gathers.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "model/exact_sum.hpp"
#include "model/ids.hpp"
#include "polder/elements.hpp"

namespace polder {

struct Collective {
  enum class Kind : std::uint8_t { kSum, kMin, kMax, kGather, kBroadcast };

  // Takes in more of a reduction's values.
  void reduce(core::Bytes values);
  // With no values, a reduction gives its identity.
  std::string result() const;

  Kind kind{};
  core::Type type{};
  Rank root{};                        // of a broadcast
  std::optional<ExactSum> exact;      // of a sum of floats
  std::string value;                  // of any other reduction: see reductions.hpp
  std::map<Rank, std::string> parts;  // of a gather or broadcast
  POLDER_FIELDS(kind, type, root, exact, value, parts)
};

// By the private state that gets the result.
struct Collectives {
  std::map<core::StateId, Collective> by_result;
  POLDER_FIELDS(by_result)
};

// Associative and commutative.
void merge(Collectives& into, Collectives other);

}  // namespace polder
