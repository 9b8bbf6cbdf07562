// Whether a command may go on from the tip of its job, and from which saves. A resume never goes
// behind a job save that the tip names, nor runs beside another.
#pragma once

#include "protocol/lifecycle/ownership.hpp"
#include "protocol/settings.hpp"

namespace polder {

Ending refusal(std::string reason);

// For want of disks that may only be late, or beyond a cut.
Ending shortage(const Settings& settings, std::string reason);

// Whether an input of that job may have changed since it ran.
bool is_outdated(JobId job, const std::vector<Volunteer>& disks);

// Makes the plan of a new job that of a resume, or says why it cannot. The plan stays as it is if
// the command is another, and the job has no save to lose. `past` has a tip.
std::optional<Ending> resume(const Settings& settings, const Past& past,
                             const std::vector<Volunteer>& disks, Plan& plan);

}  // namespace polder
