// Squeezes the runs of zeros out of a piece, for its way over a link.
#pragma once

#include "model/bytes.hpp"
#include "model/ids.hpp"

namespace polder {

struct Packed {
  Piece bytes;
  std::uint32_t unpacked_size = 0;  // zero if `bytes` is the piece itself
  POLDER_FIELDS(bytes, unpacked_size)
};

// A piece with few zeros is not even tried: packing other numbers costs more than it saves.
Packed pack(Piece piece);

// Null if it is malformed.
Piece unpack(const Packed& packed, Allocator& allocator);

}  // namespace polder
