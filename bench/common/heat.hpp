// The model of examples/heat3d.cpp, written apart from it and with the same bits.
#pragma once

#include "common/box.hpp"
#include "core/plane_buffer.hpp"

namespace bench {

// A part of the block, in two buffers. Step n reads the buffer n % 2, and writes the other.
class HeatBlock {
 public:
  // Holds these cells at their first values, and a layer of zeros around them.
  explicit HeatBlock(const Box& cells);

  const Field& buffer(Index step) const { return buffers_[step % 2]; }
  void step(const Box& box, Index step) const;

  // The parts of boxes that tile the block add up to its digest.
  std::uint64_t digest(const Box& box, Index step, Index side) const;

 private:
  flood::PlaneBuffer memory_;
  std::array<Field, 2> buffers_;
};

}  // namespace bench
