// What a job holds its scenario to, on all machines and in every resume.
#pragma once

#include "cluster/outline.hpp"

namespace flood {

std::uint64_t digest_of_scenario(const Problem& problem, bool keeps_results);

// Each release adds its mark to the digest that it saves. This returns the mark, also if the
// scenario has since gained statements that change no value. Throws InputError if it has changed
// otherwise.
std::uint64_t require_digest(const Problem& problem, bool keeps_results, std::uint64_t saved,
                             bool is_taken_over);

// For a job that 0.4.0 began with that outline. The user may let it go on with the right reading of
// a file that was misread. Returns false if it then has only the user's word for the scenario.
bool require_digest_of_0_4(const Problem& problem, bool keeps_results, const Outline& saved);

// For a job whose release did not check them. Only one with an outline can take a mended scenario.
void require_sound_ratings(const Problem& problem, bool can_be_mended);

}  // namespace flood
