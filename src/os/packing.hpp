// Squeezes the runs of zeros out of a frame's attachments, for their way over a link.
#pragma once

#include <optional>

#include "model/frame.hpp"

namespace polder {

// The header gains each attachment's true size. A piece with few zeros is not even tried, since
// packing other numbers costs more than it saves.
Frame pack(Frame frame);

// Nothing if it is malformed.
std::optional<Frame> unpack(Frame frame, Allocator& allocator);

}  // namespace polder
