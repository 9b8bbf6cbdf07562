// A resume on another number of machines finds its start cut into other seats. Each new seat's
// occupant fetches the images of the former seats that had its ranks, and makes its own of them.
#pragma once

#include "protocol/context.hpp"
#include "protocol/saves/image.hpp"

namespace polder {

// Of a file that this run may use.
Item item_of(const Context& context, const SaveFile& file);

// The former images that an image is made of. None unless it is of such a start.
std::set<Item> former_parts(const Context& context, const Item& item);

// Moves the share of those ranks. Logs stay behind, since they are addressed to the former seats.
void take_ranks(Image former, Range<Rank> ranks, Image& image);

}  // namespace polder
