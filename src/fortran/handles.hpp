// What the procedures of include/polder/polder.f90 share. Fortran's first index varies fastest, so
// every list of indices is reversed on its way.
#pragma once

#include <algorithm>

#include "fortran/argument.hpp"

namespace polder::fortran {

using Any = const CFI_cdesc_t*;  // null for an optional argument that is absent

// These two are as in the module.
struct FortranArray {
  polder_array array;
  int element;
  int dimensions;
};

struct FortranStep {
  polder_step step;
  int has_begun;
};

inline std::vector<std::int64_t> points_in(Any points, int dimensions, std::size_t count = 1) {
  auto indices = Argument(points).require_count(count * dimensions).integers();
  for (auto point = indices.begin(); point != indices.end(); point += dimensions)
    std::reverse(point, point + dimensions);
  return indices;
}

inline void require_fit(Any pointer, const FortranArray& array) {
  Argument(pointer).require_type(array.element);
  if (pointer->rank != array.dimensions)
    polder_fail("a view needs as many dimensions as its array");
}

// `strides` are in bytes. `first_cell` is asked only if the box has any.
void point_at(CFI_cdesc_t* pointer, const polder_box& box, const auto* strides, auto first_cell) {
  static std::int64_t no_cells = 0;  // an empty pointer must still be associated
  bool is_empty = false;
  for (int d = 0; d < pointer->rank; ++d) {
    const CFI_index_t extent = box.end[d] - box.begin[d];
    pointer->dim[pointer->rank - 1 - d] = {box.begin[d], extent, strides[d]};
    is_empty |= extent == 0;
  }
  pointer->base_addr = is_empty ? &no_cells : first_cell();
}

}  // namespace polder::fortran
