#include "core/model.hpp"

namespace flood {

Model::Terms Model::terms(const Tick& tick, const Window& cells) {
  return {tick, {tick.length, problem_.cell_size, problem_.dry_depth}, forcing_.dose(tick, cells)};
}

Model::Outcome Model::step(const Terms& terms, const GroundView& ground, const WaterView& old,
                           const Water& next, const Window& box, const Window& counted,
                           kernel::Cells cells) const {
  const Survey found = kernel::move_water(terms.coefficients, ground, old, next, box, cells);
  if (is_too_long(problem_, terms.tick, found)) {
    // The same faces once more, one at a time, to name the place.
    for_each_cell(box, [&](Index row, Index column) {
      const Survey here = kernel::move_water(terms.coefficients, ground, old, next,
                                             {row, column, row + 1, column + 1});
      if (is_too_long(problem_, terms.tick, here))
        refuse_step(problem_, terms.tick, here, row, column);
    });
  }
  for (const Window& part : box.around(counted))
    forcing_.apply(terms.dose, ground, next.depth, part);
  return {found, forcing_.apply(terms.dose, ground, next.depth, counted)};
}

bool Model::rests(const GroundView& ground, const WaterView& water, const Window& box) const {
  // A film that is too thin to flow still soaks away.
  const float least =
      problem_.has_infiltration() ? static_cast<float>(scheme::kGrain) : problem_.dry_depth;
  return kernel::is_still(water, box, std::min(least, problem_.dry_depth)) &&
         !ground.has_mask_in(box);
}

std::vector<Window> Model::stirred(std::span<const Terms> steps) const {
  std::vector<Forcing::Dose> doses;
  for (const Terms& terms : steps) doses.push_back(terms.dose);
  return forcing_.stirred(doses);
}

}  // namespace flood
