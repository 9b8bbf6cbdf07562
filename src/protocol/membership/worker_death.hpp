// What follows when a worker ends before its time.
#pragma once

#include "protocol/membership/view_changer.hpp"

namespace polder {

// The change of view that rolls its pod back. None if this concludes the job instead.
std::optional<Change> judge_death(Context& context, const PodView& view,
                                  const input::WorkerEnded& ended, const Position& position);

}  // namespace polder
