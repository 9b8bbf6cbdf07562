// In a job that resumes by itself: finds a pod that has lost several machines and does not recover,
// so that the job halts without waiting for the cut-off time. One silent machine is never enough,
// since its pod may only be waiting for the store to elect a leader.
#pragma once

#include "protocol/context.hpp"

namespace polder {

// For a seated machine, at every heartbeat.
void watch_for_losses(Context& context);

}  // namespace polder
