#pragma once

#include <polder/polder.hpp>

#include "plan/partition.hpp"

namespace flood {

// Every pod's plan. One worker in each pod works it out, once in the life of a job, and saves keep
// it. So a worker that starts again plans nothing, and a later release may plan differently.
//
// Throws InputError if the job began with other inputs.
std::vector<PodPlan> settle_plans(polder::Job& job, const Problem& problem, const Rhythm& rhythm,
                                  bool keeps_results);

}  // namespace flood
