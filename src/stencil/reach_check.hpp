// Finds a kernel that reads beyond its reach, at no cost to its views.
#pragma once

#include <mutex>

#include "stencil/field_storage.hpp"
#include "stencil/first_active_steps.hpp"
#include "stencil/reach_map.hpp"

namespace polder::stencil {

// Tries the kernel on a few cells of `box` at that step, with two sets of values beyond their
// reach. Returns a cell whose next values follow those.
std::optional<Point3> find_overreach(const Grid& grid, const ReachMap& map,
                                     const FieldStorage& storage, const Box3& box,
                                     const FirstActiveSteps& first_steps,
                                     const core::RawRules& rules, Index step);

// Fails the job if there is such a cell.
void refuse_overreach(core::Worker& worker, const Grid& grid, const ReachMap& map,
                      const std::optional<Point3>& cell);

// As find_overreach(), for every cell and step that the kernel is given, as `polder check` asks.
// The kernel then runs twice more for each dimension.
class ReachWatch {
 public:
  ReachWatch(const Grid& grid, const ReachMap& map, const FieldStorage& storage,
             const core::RawRules& rules);

  const core::RawRules& rules() const { return watched_; }  // to use in place of the given ones
  std::optional<Point3> overreach() const { return overreach_; }

 private:
  core::RawRules watched_;
  std::mutex mutex_;
  std::optional<Point3> overreach_;
};

}  // namespace polder::stencil
