// How far a job had come when it finished, or when --start-over discarded it. What it has saved
// beyond that, as on hosts that went on without the others, nobody has given up.
#pragma once

#include <map>

#include "model/ids.hpp"
#include "protocol/identity.hpp"

namespace polder {

struct Retirement {
  std::uint64_t run = 0;
  Superstep job_save{};

  bool covers(const Retirement& other) const {
    return run_number(other.run) < run_number(run) ||
           (other.run == run && other.job_save <= job_save);
  }

  auto operator<=>(const Retirement&) const = default;
  POLDER_FIELDS(run, job_save)
};

using Retirements = std::map<JobId, Retirement>;

}  // namespace polder
