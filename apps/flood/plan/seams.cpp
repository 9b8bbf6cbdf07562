#include "plan/seams.hpp"

#include <algorithm>
#include <numeric>

namespace flood {

Seams::Seams(const Territory& territory, const Window& block, Index steps_ahead)
    : territory_(territory), block_(block) {
  for (Index step = 0; step < steps_ahead; ++step) {
    begins_.push_back(size() + Seam::store_size(cells(step)));
  }
}

std::vector<Index> Seams::sizes(const Territory& territory, std::span<const Window> blocks,
                                Index steps_ahead) {
  const Window& owned = territory.owned();
  const auto place = [&](Index row) { return std::clamp<Index>(row - owned.top, 0, owned.rows()); };
  // Summed once, these changes give each row's values. Summed again, those above each row.
  std::vector<Index> above(owned.rows() + 2);
  for (Index step = 0; step < steps_ahead; ++step) {
    for (const Window& part : territory.seam(step).parts()) {
      const Index values = Index{Water::kPlaneCount} * part.columns();
      above[place(part.top) + 1] += values;
      above[place(part.bottom) + 1] -= values;
    }
  }
  std::partial_sum(above.begin(), above.end(), above.begin());
  std::partial_sum(above.begin(), above.end(), above.begin());
  std::vector<Index> sizes;
  for (const Window& block : blocks) {
    const Window reach = with_halo(block);
    sizes.push_back(above[place(reach.bottom)] - above[place(reach.top)]);
  }
  return sizes;
}

}  // namespace flood
