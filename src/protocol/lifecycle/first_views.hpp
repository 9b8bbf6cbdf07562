// Who sits where as a run begins.
#pragma once

#include "protocol/messages/records.hpp"
#include "protocol/settings.hpp"

namespace polder {

// The disk that held each seat last, if ranks may have files that only its host has. None
// otherwise.
std::map<Seat, const Volunteer*> last_holders(const Settings& settings,
                                              const std::vector<Volunteer>& volunteers,
                                              const Plan& plan);

// Those keep their seats. Then the founders go to pod 0, where the keepers belong, and others back
// to where their files are. The rest are dealt around the pods, host by host, which spreads each
// pod over the domains. Too few machines are shared evenly among the pods, and some fill several
// seats. Each pod needs one. The offices of large pods go to different domains, and not the
// keepers'.
std::vector<PodView> seat_machines(const Settings& settings,
                                   const std::vector<Volunteer>& volunteers, const Plan& plan);

}  // namespace polder
