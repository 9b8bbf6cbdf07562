#include "output/tiles.hpp"

#include <cpl_conv.h>

#include <memory>

namespace flood {

std::vector<Window> squares_of(const Window& cells) {
  std::vector<Window> tiles;
  for (Index top = cells.top; top < cells.bottom; top += kTileSide) {
    for (Index left = cells.left; left < cells.right; left += kTileSide) {
      tiles.push_back({top, left, top + kTileSide, left + kTileSide});
    }
  }
  return tiles;
}

std::vector<Plane<const float>> Squares::tiles() const {
  std::vector<Plane<const float>> tiles;
  for (const Window& square : squares_of(cells_))
    tiles.push_back(Plane<const float>{values_.data(), whole_}.part(square));
  return tiles;
}

std::string deflated(std::span<const std::uint8_t> bytes) {
  constexpr int kLevel = 1;
  std::size_t size = 0;
  const std::unique_ptr<void, decltype(&VSIFree)> packed(
      CPLZLibDeflate(bytes.data(), bytes.size(), kLevel, nullptr, 0, &size), VSIFree);
  if (!packed) throw std::bad_alloc();
  return {static_cast<const char*>(packed.get()), size};
}

}  // namespace flood
