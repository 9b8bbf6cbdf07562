// The exact code for one chunk of a field, in one buffer or both. Saves hold it, so it must stay.
//
// Floats that are all whole multiples of one power of two are first turned into those integers. The
// second buffer is then taken less the first, as neighbouring steps share most of their noise, and
// each row less the row before. The form is that power's exponent in a byte, and for each buffer a
// size in 4 bytes and then: nothing for zeros, the plain bytes, or the squeezed ones.
#pragma once

#include <span>
#include <vector>

#include "model/operations.hpp"
#include "polder/geometry.hpp"

namespace polder::stencil {

// Rows end to end, and then the other buffer's if there is one.
struct ChunkShape {
  std::size_t element_bytes = 0;
  Index rows = 0;
  Index columns = 0;
  std::size_t buffers = 1;

  std::size_t buffer_bytes() const { return rows * columns * element_bytes; }
  std::size_t bytes() const { return buffers * buffer_bytes(); }
};

// Spoils `cells`.
void encode_chunk(const ChunkShape& shape, std::span<std::byte> cells,
                  std::vector<std::byte>& form);

// The length of the form with which `forms` begins.
std::size_t length_of_form(const ChunkShape& shape, Bytes forms);

void decode_chunk(const ChunkShape& shape, Bytes form, std::span<std::byte> cells);

bool is_all_zeros(Bytes bytes);

}  // namespace polder::stencil
