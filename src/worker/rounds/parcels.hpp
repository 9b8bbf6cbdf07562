// What is inside a parcel. First comes the packet of a swap, if the two ranks have one. Then, for
// each route between them, in the order declared: one byte that says how much of it is present, and
// then its rows, or a list of boxes with their rows. After that, the records of the sender's batch.
#pragma once

#include <map>

#include "worker/arrays/frozen_tile.hpp"
#include "worker/rounds/blob_stream.hpp"
#include "worker/rounds/outbox.hpp"

namespace polder::worker {

using FrozenTiles = std::map<core::ArrayId, FrozenTile>;

// Saves hold parcels, so these numbers must stay.
enum class Presence : std::uint8_t { kNone, kWhole, kInParts };

struct OpenParcel {
  Rank from{};
  BlobReader reader;
};

}  // namespace polder::worker
