// Cells on their way to another team or into a save, squeezed. Both ends know which cells they are.
#pragma once

#include "stencil/boundary_copy.hpp"
#include "stencil/zones.hpp"

namespace polder::stencil {

class Packer {
 public:
  // Gives the bytes for each manifest, of the values so many steps after the present. They are good
  // until the next call. A save takes what it can from the `copy`.
  std::vector<std::vector<core::Bytes>> pack(const FieldStorage& storage, Index steps_ahead,
                                             std::span<const Manifest> manifests, Threads& threads,
                                             const BoundaryCopy* copy = nullptr);

 private:
  std::vector<std::vector<std::byte>> forms_;  // by chunk
};

// Finds the parts that pack() gave for one manifest, where they lie end to end.
std::vector<core::Bytes> cut_into_forms(const FieldStorage& storage, const Manifest& manifest,
                                        core::Bytes joined);

// One field's box in a save: its length, if `joined` begins with it, and the bytes for all zeros.
std::size_t length_of_field(const Box3& box, std::size_t element_bytes, core::Bytes joined);
std::string field_of_zeros(const Box3& box, std::size_t element_bytes);

// `forms` are the parts that pack() gave, manifest after manifest.
void unpack(const FieldStorage& storage, Index steps_ahead, std::span<const Manifest> manifests,
            std::span<const core::Bytes> forms, Threads& threads);

}  // namespace polder::stencil
