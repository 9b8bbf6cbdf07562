#include "core/first_evidence.hpp"

#include "core/drains.hpp"
#include "core/parallel.hpp"

namespace flood {

Evidence first_evidence(const Problem& problem, const Plane<const float>& depth) {
  Evidence found{survey_at_rest(depth, depth.window)};
  if (depth.window.empty()) return found;
  const std::vector<Window> parts = parts_of(depth.window);
  std::vector<Soundings> depths(parts.size());
  in_parallel(parts.size(),
              [&](std::size_t part) { depths[part].add(depth, parts[part], problem.dry_depth); });
  for (const Soundings& of_part : depths) found.depths += of_part;
  found.survey.outlet_depth =
      Outflows(problem).drains_in(depth.window)->greatest_depth(depth, depth.window);
  return found;
}

}  // namespace flood
