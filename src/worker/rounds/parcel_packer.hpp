// Makes a worker's parcels of a round from its tiles, its outbox and its packets.
#pragma once

#include <functional>

#include "model/round_buffer.hpp"
#include "model/worker_messages.hpp"
#include "worker/rounds/parcels.hpp"

namespace polder::worker {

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

// The parcel to the worker itself is one of them.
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

}  // namespace polder::worker
