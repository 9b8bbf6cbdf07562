#include "core/seam.hpp"

#include <hwy/cache_control.h>

#include <algorithm>
#include <utility>

#include "core/row_kernel.hpp"

namespace flood {
namespace {

constexpr Index kPrefetchRows = 6;

void move_values(Seam::Use use, float* values, float* kept, Index count) {
  if (count <= 2) {
    // A seam that runs north and south. There is one for each row, so a call would cost the most.
    const std::array fresh{values[0], values[count - 1]};
    if (use == Seam::Use::kBorrow) {
      values[0] = kept[0];
      values[count - 1] = kept[count - 1];
    }
    kept[0] = fresh[0];
    kept[count - 1] = fresh[1];
  } else if (use == Seam::Use::kBorrow) {
    kernel::swap(values, kept, count);
  } else {
    std::copy_n(values, count, kept);
  }
}

}  // namespace

Index Seam::store_size(const Region& cells) {
  return static_cast<Index>(Water::kPlaneCount * cells.size());
}

Seam::Seam(const Region& cells, float* store, Use use) : bounds_(cells.window), use_(use) {
  std::ranges::transform(cells.parts(), parts_.begin(), [&](const Window& part) {
    return Part{part, std::exchange(store, store + store_size(part))};
  });
}

std::array<Span, 2> Seam::move(const Water& water, Index row, Span columns) const {
  std::array<Span, 2> moved;
  auto next = moved.begin();
  for (const auto& [cells, store] : parts_) {
    const Span span = span_of(cells, row) & columns;
    if (span.empty()) continue;
    *next++ = span;
    float* kept = store + (row - cells.top) * Index{Water::kPlaneCount} * cells.columns() +
                  (span.left - cells.left);
    for (const Plane<float>* plane : {&water.depth, &water.east, &water.south}) {
      float* values = plane->at(row, span.left);
      // On dry ground nothing else brings these rows into the cache.
      hwy::Prefetch(values + kPrefetchRows * plane->stride);
      move_values(use_, values, kept, span.size());
      kept += cells.columns();
    }
  }
  return moved;
}

}  // namespace flood
