#pragma once

#include <bit>
#include <cstdlib>
#include <memory>

#include "core/window.hpp"

namespace flood {

// The kernel works on whole lines of the cache, which hold this many cells.
inline constexpr Index kLineCells = 16;

// Where a value lies in its line.
inline Index lane_of(const float* value) {
  return static_cast<Index>(std::bit_cast<std::uintptr_t>(value) / sizeof(float) % kLineCells);
}

// Owns some planes over a window, which start as zeros. Their
// rows take turns, and each row starts a line and has a line of padding on either side.
class PlaneBuffer {
 public:
  PlaneBuffer(const Window& window, Index planes);

  Plane<float> plane(Index number) const {
    return {values_.get() + kLineCells + number * row_size_, window_, planes_ * row_size_};
  }

 private:
  struct Free {
    void operator()(float* values) const { std::free(values); }
  };

  Window window_;
  Index planes_;
  Index row_size_;
  std::unique_ptr<float, Free> values_;
};

}  // namespace flood
