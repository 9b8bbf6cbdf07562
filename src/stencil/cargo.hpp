// Cells on their way to another team or into a save, squeezed. Both ends know which cells they are.
#pragma once

#include "stencil/canvas.hpp"
#include "stencil/zones.hpp"

namespace polder::stencil {

class Packer {
 public:
  // Gives the bytes for each manifest, of the values so many steps after the present. They are good
  // until the next call.
  std::vector<std::vector<core::Bytes>> pack(const Canvas& canvas, Index steps_ahead,
                                             std::span<const Manifest> manifests, Threads& threads);

 private:
  std::vector<std::vector<std::byte>> forms_;  // by chunk
};

void unpack(const Canvas& canvas, Index steps_ahead, std::span<const Manifest> manifests,
            std::span<const core::Bytes> packed, Threads& threads);

}  // namespace polder::stencil
