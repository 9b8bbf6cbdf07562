// Cells on their way to another team or into a save, squeezed. Both ends know which cells they are.
#pragma once

#include "stencil/canvas.hpp"

namespace polder::stencil {

struct Manifest {
  Box3 stepped;   // these cells of every stepped field
  Box3 recorded;  // and these of every record

  bool empty() const { return stepped.empty() && recorded.empty(); }
};

class Packer {
 public:
  // Gives the bytes for each manifest, of the values so many steps after the present. They are good
  // until the next call.
  std::vector<std::vector<core::Bytes>> pack(const Canvas& canvas, Index steps_ahead,
                                             std::span<const Manifest> manifests, Threads& threads);

 private:
  std::vector<std::vector<std::byte>> chunks_;
};

// Makes them the present values.
void unpack(const Canvas& canvas, std::span<const Manifest> manifests,
            std::span<const core::Bytes> packed, Threads& threads);

}  // namespace polder::stencil
