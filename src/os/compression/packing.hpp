// Squeezes a frame's attachments, for their way over a link and for their stay at its other end.
#pragma once

#include <optional>

#include "model/frame.hpp"
#include "os/compression/cell_store.hpp"

namespace polder {

// The header gains each attachment's true size. A piece that would gain little is left as it is.
Frame pack(Frame frame, Allocator& allocator = heap());

// Nothing if it is malformed. A dormant frame's pieces stay squeezed, in the cell store, until they
// are read.
std::optional<Frame> unpack(Frame frame, const CellStore& cell_store);

// The piece's bytes, without waking it. Those of a dormant one are put in `scratch`.
Bytes peek(const Buffer& piece, std::vector<std::byte>& scratch);

}  // namespace polder
