#include "protocol/lifecycle/first_mark.hpp"

#include <algorithm>

namespace polder {

// A run that may differ from the last skips none of its own lines.
void choose_first_mark(const DiskRecord& last, bool is_changed, std::size_t seat_count,
                       Plan& plan) {
  // A stencil takes two more supersteps on another number of machines.
  const bool moves_cells = last.observes && last.seat_count != seat_count;
  const bool may_differ = is_changed || last.may_differ || moves_cells;
  plan.printed = last.printed;
  for (const Save& origin : plan.origins) {
    if (may_differ) plan.printed = std::min(plan.printed, origin.position[kJobLevel].passed);
  }
  plan.prints_again = plan.printed < last.printed;
  for (const Save& origin : plan.origins) {
    if (is_line(origin)) plan.printed = std::max(plan.printed, origin.position[kJobLevel].passed);
  }
}

}  // namespace polder
