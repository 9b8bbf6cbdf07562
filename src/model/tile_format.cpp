#include "model/tile_format.hpp"

#include "model/errors.hpp"
#include "model/snapshot.hpp"

namespace polder {
namespace {

constexpr Index kVectorBytes = 64;
constexpr double kMaxTileBytes = 0x1p45;

}  // namespace

TileFormat::TileFormat(const Box3& tile, const Box3& reach, std::size_t element_size)
    : tile(tile), reach(reach), element_bytes(static_cast<Index>(element_size)) {
  const double rough_row = static_cast<double>(reach.extent(2)) * element_bytes + 3 * kVectorBytes;
  if (rough_row * reach.extent(1) * reach.extent(0) > kMaxTileBytes) {
    throw UsageError("one worker's tile is over 32 TiB. Use more workers or a smaller array");
  }
  const Point3 before = minus(tile.begin, reach.begin);
  const Index lead = kVectorBytes + round_up(before[2] * element_bytes, kVectorBytes);
  row_bytes = lead + round_up((reach.end[2] - tile.begin[2]) * element_bytes, kVectorBytes);
  plane_bytes = row_bytes * reach.extent(1);
  origin = before[0] * plane_bytes + before[1] * row_bytes + lead;
  // A row's leading padding is also the trailing padding of the row before it.
  bytes = round_up(plane_bytes * reach.extent(0) + kVectorBytes, kPageBytes);
}

}  // namespace polder
