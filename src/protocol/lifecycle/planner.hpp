// Draws up a run from the machines that have offered themselves, and from what their disks hold.
#pragma once

#include <variant>

#include "protocol/messages/records.hpp"
#include "protocol/settings.hpp"

namespace polder {

struct KeepWaiting {};

// `quiet` is how long ago the last of them came. `random` makes the ids of the run, and of a new
// job.
std::variant<KeepWaiting, Plan, Ending> draw_up_plan(const Settings& settings,
                                                     std::vector<Volunteer> volunteers,
                                                     Duration quiet, std::uint64_t random);

struct ResumePoint {
  std::optional<Superstep> origin;  // 0 for the start. None if parts of the job save are missing
  Superstep job_save{};             // that the records name
};

ResumePoint resume_point(const std::vector<Volunteer>& disks, const Shape& shape,
                         std::size_t machines);

}  // namespace polder
