#include "stencil/stepper.hpp"

namespace polder::stencil {

Stepper::Stepper(const Grid& grid, const Canvas& canvas, const core::RawRules& rules,
                 const Leg& leg, CellCounts& counts)
    : grid_(grid),
      canvas_(canvas),
      rules_(rules),
      leg_(leg),
      start_(canvas.present()),
      counts_(counts) {
  for (Index step = 0; step < leg.steps; ++step) {
    watched_.push_back(rules.watches && rules.watches(leg.first + step));
  }
}

bool Stepper::is_idle(const Box3& box, Index first, Index last, const Onsets& onsets) const {
  const auto end = watched_.begin() + last + 1;
  return !onsets.any_moves(box, last) && std::find(watched_.begin() + first, end, true) == end;
}

void Stepper::step(const Box3& box, const Box3& owned, Index step, const Onsets& onsets) const {
  const auto slice_of = [&](const Box3& cells, Index reads) {
    core::RawSlice slice = canvas_.slice(cells, start_ + reads - canvas_.present());
    slice.owned = overlap(cells, owned);
    slice.step = leg_.first + step;
    return slice;
  };
  thread_local std::vector<Box3> parts;
  onsets.find_moving(box, step, parts);
  for (const Box3& part : parts) {
    const core::RawSlice slice = slice_of(part, step);
    rules_.kernel(slice);
    counts_.useful.fetch_add(slice.owned.size(), std::memory_order_relaxed);
    if (slice.owned != part) counts_.repeated += part.size() - slice.owned.size();
  }
  if (const Box3 seen = overlap(box, owned); watched_[step] && !seen.empty()) {
    rules_.watch(slice_of(seen, step + 1));
  }
}

}  // namespace polder::stencil
