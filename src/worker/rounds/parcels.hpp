// What is inside a parcel. For each route between the two ranks, in the order declared: one byte
// that says how much of it is present, and then its rows, or a list of boxes with their rows. After
// that, the records of the sender's batch.
#pragma once

#include <functional>

#include "model/table.hpp"
#include "model/worker_messages.hpp"
#include "worker/arrays/frozen_tile.hpp"
#include "worker/rounds/blob_stream.hpp"
#include "worker/rounds/outbox.hpp"

namespace polder::worker {

using FrozenTiles = std::map<core::ArrayId, FrozenTile>;

using Packets = std::map<Rank, std::string>;  // by sender

// A swap's packets travel as messages to this mailbox, which no declaration gives.
inline constexpr core::MailboxId kPacketTarget{};

// The only cells of one array that transfers are to read.
struct Excerpt {
  core::ArrayId array{};  // none by default
  std::span<const Box3> boxes;
};

struct Cargo {
  std::function<bool(const Route&)> carries;
  std::map<Rank, OutgoingBytes> records;
  FrozenTiles* frozen = nullptr;  // read in place of the live tiles
  bool even_if_empty = false;     // for a closed round
  bool has_packets = false;       // this is the round of a swap
  Excerpt excerpt;
};

// By destination, this worker included.
std::map<Rank, Blob> pack(Catalog& catalog, const Traffic& traffic, const Cargo& cargo,
                          Allocator& allocator);

// The same for a closed round, onto a round buffer. Returns the parcel to `self`, which is not on
// it.
std::size_t round_buffer_bytes(Catalog& catalog, const Traffic& traffic, const Cargo& cargo,
                               Rank self);
Blob pack_onto(RoundBuffer& round_buffer, Catalog& catalog, const Traffic& traffic,
               const Cargo& cargo, Rank self, Allocator& allocator);

struct OpenParcel {
  Rank from{};
  BlobReader reader;
};

// Applies parcels in the one fixed order: routes as declared, then records by sender and in program
// order. Writes go to the live tile, and to the frozen one if there is any. Adds the arrays
// whose own cells were written to `written`.
void unpack(Catalog& catalog, const Traffic& traffic, std::span<OpenParcel> parcels,
            FrozenTiles& frozen, IdSet<core::ArrayId>& written, Packets& packets);

// A mailbox holds messages as they came. This puts them in order of sender, and empties it.
std::string take_messages(PrivateBytes& mailbox);

}  // namespace polder::worker
