// LZ4 for the pieces of the bulk lane. Each strand packs and unpacks on its own thread.
#pragma once

#include "model/frame.hpp"

namespace polder {

// Each attachment's size and digest are added to the header.
Frame pack(Frame frame);
Frame unpack(Frame frame, Allocator& allocator);  // throws Malformed

}  // namespace polder
