// What is inside a parcel. First comes the packet of a swap, if the two ranks have one. Then, for
// each route between them, in the order declared: one byte that says how much of it is present, and
// then its rows, or a list of boxes with their rows. After that, the records of the sender's batch.
#pragma once

#include <functional>

#include "model/round_buffer.hpp"
#include "model/worker_messages.hpp"
#include "worker/arrays/frozen_tile.hpp"
#include "worker/rounds/blob_stream.hpp"
#include "worker/rounds/outbox.hpp"

namespace polder::worker {

using FrozenTiles = std::map<core::ArrayId, FrozenTile>;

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
  std::span<const core::Packet> packets;
  Excerpt excerpt;
};

// Packs one worker's parcels of a round, that to itself too, wherever they are to go.
class ParcelPacker {
 public:
  explicit ParcelPacker(Catalog& catalog, Allocator& allocator)
      : catalog_(catalog), allocator_(allocator) {}

  // The cargo must last until it is packed.
  void plan(const Traffic& traffic, const Cargo& cargo);

  std::size_t room() const;  // in a round buffer
  void pack_into(RoundBuffer& round_buffer) const;
  std::vector<Parcel> pack(Rank from) const;

 private:
  struct Plan {
    Rank peer{};
    const core::Packet* packet = nullptr;
    std::span<const Route> routes;
    const OutgoingBytes* records = nullptr;
    std::size_t head_bytes = 0;  // before the records

    std::size_t bytes() const { return head_bytes + (records != nullptr ? records->size() : 0); }
  };

  Plan& plan_for(Rank peer);
  void write_head(const Plan& plan, BlobWriter& writer) const;

  Catalog& catalog_;
  Allocator& allocator_;
  const Cargo* cargo_ = nullptr;
  std::vector<Plan> plans_;  // by peer
};

struct OpenParcel {
  Rank from{};
  BlobReader reader;
};

// Applies parcels, which are sorted by sender, in the one fixed order: routes as declared, then
// records by sender and in program order. Writes go to the live tile, and to the frozen one if
// there is any. Adds the arrays whose own cells were written to `written`.
void unpack(Catalog& catalog, const Traffic& traffic, std::span<OpenParcel> parcels,
            FrozenTiles& frozen, IdSet<core::ArrayId>& written);

// A mailbox holds messages as they came. This puts them in order of sender, and empties it.
std::string take_messages(PrivateBytes& mailbox);

}  // namespace polder::worker
