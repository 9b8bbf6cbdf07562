// Who still owes results. Nobody keeps a list of hosts, which could be lost. Instead the stays that
// have arrived must lead each rank from the job's start to its end, so any loss leaves a gap. There
// is no I/O here.
#pragma once

#include <set>

#include "files/results/stay.hpp"
#include "model/shape.hpp"

namespace polder::remote {

// For a job that has finished: the hosts that may hold files which no replay has written again.
// Where none is known, words such as "a former host of pod 3" stand for it. `runs` are those that
// had hosts with a folder of their own. Any other run wrote straight into the launcher's, and
// leaves no gap.
std::set<std::string> hosts_that_owe(const Shape& shape, const std::set<std::uint64_t>& runs,
                                     const std::vector<results::Stay>& stays);

}  // namespace polder::remote
