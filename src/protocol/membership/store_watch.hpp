// In a job that resumes by itself: halts a run whose store has lost its quorum of machines, since
// only the next run can found another. A store that is merely electing or busy is waited for.
#pragma once

#include "protocol/context.hpp"

namespace polder {

class StoreWatch {
 public:
  // For a seated machine, at every heartbeat. The loss is about 4 s old when it is first known.
  void think(Context& context) {
    const Duration lost = lost_.held(context.now, context.store_health == StoreHealth::kLost);
    if (context.settings.resumes_by_itself && lost > context.settings.dead_after)
      context.time_out("the control store lost too many of its keepers");
  }

 private:
  ConditionTimer lost_;
};

}  // namespace polder
