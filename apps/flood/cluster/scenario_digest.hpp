// What a job holds its scenario to, on all machines and in every resume.
#pragma once

#include "core/problem.hpp"

namespace flood {

std::uint64_t digest_of_scenario(const Problem& problem, bool keeps_results);

// Also if the scenario has since gained statements that change no value.
bool has_digest(const Problem& problem, bool keeps_results, std::uint64_t saved);
void require_digest(const Problem& problem, bool keeps_results, std::uint64_t saved);

}  // namespace flood
