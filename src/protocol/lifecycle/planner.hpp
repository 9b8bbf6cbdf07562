// Draws up a run from the machines that have offered themselves, and from what their disks hold.
#pragma once

#include <variant>

#include "protocol/messages/records.hpp"
#include "protocol/settings.hpp"

namespace polder {

struct KeepWaiting {};

// `quiet` is how long ago the last of them came, and `fresh` the id for a job that starts anew.
std::variant<KeepWaiting, Plan, Ending> draw_up_plan(const Settings& settings,
                                                     std::vector<Volunteer> volunteers,
                                                     Duration quiet, JobId fresh);

// The job save that these disks resume from, or 0 for the start. None if parts of it are missing.
std::optional<Superstep> resume_point(const std::vector<Volunteer>& disks, const Shape& shape,
                                      std::size_t machines);

// Whether the plan was drawn without knowing of the job save on that disk.
bool would_discard(const Plan& plan, const Volunteer& disk, const Settings& settings);

}  // namespace polder
