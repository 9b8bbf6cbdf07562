#pragma once

#include "ensemble/members.hpp"

namespace flood {

struct Ensemble {
  Scenario scenario;  // of the first member
  std::vector<Member> members;
  std::vector<float> depths;  // m, whose probabilities are wanted
  std::filesystem::path out;

  double weight() const {
    double sum = 0;
    for (const Member& member : members) sum += member.weight;
    return sum;
  }
};

// Removes what an earlier ensemble has combined in `out`, so that it cannot pass for this one's.
void clear_combined_results(const Ensemble& ensemble);

// Once all members have their results. Each file appears whole. Both throw InputError.
void combine_results(const Ensemble& ensemble);

}  // namespace flood
