#include "core/water.hpp"

#include <algorithm>

namespace flood {

void copy(const WaterView& from, const Water& to, const Window& window) {
  if (window.empty()) return;
  for (std::size_t plane = 0; plane < Water::kPlaneCount; ++plane) {
    for (Index row = window.top; row < window.bottom; ++row) {
      std::copy_n(from.planes()[plane].at(row, window.left), window.columns(),
                  to.planes()[plane].at(row, window.left));
    }
  }
}

}  // namespace flood
