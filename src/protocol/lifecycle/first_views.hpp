// Who sits where as a run begins.
#pragma once

#include "protocol/messages/records.hpp"
#include "protocol/settings.hpp"

namespace polder {

// The founders go to pod 0, where the keepers belong, and others back to where their files are.
// The rest are dealt around the pods, host by host, which spreads each pod over the domains.
// Too few machines are shared evenly among the pods, and some fill several seats. Each pod needs
// one.
std::vector<PodView> seat_machines(const Settings& settings,
                                   const std::vector<Volunteer>& volunteers, JobId job);

}  // namespace polder
