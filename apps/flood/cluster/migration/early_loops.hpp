// A save counts supersteps, so a job keeps the loops with which it began.
#pragma once

#include <polder/polder.hpp>

namespace flood::migration {

// Whether the job began with a release whose first period was not sounded, and whose every period
// had an advance of its own. It declares a state, before the first loop.
inline bool has_early_loops(polder::Job& job) {
  constexpr std::string_view kName = "reviews are inside advances";
  if (!job.untyped().save_declares(kName).value_or(true)) return true;
  job.state<bool>(kName);
  return false;
}

}  // namespace flood::migration
