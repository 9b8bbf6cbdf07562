// A worker's few small writes to its pod travel in the round's tally, in place of parcels. They
// then climb the barrier's tree, so the owner of a hot cell does not hear from every machine. And
// since no halo shows their cells, the boundary needs no second round. See
// journal/default-arrays.md.
#pragma once

#include <functional>

#include "worker/rounds/parcels.hpp"

namespace polder::worker {

// The most that one worker of a pod may add to a tally for one purpose. Every member gets it all.
inline std::size_t share_of_tally(std::size_t pod_size) {
  return std::min<std::size_t>(1024, (16 << 10) / pod_size);
}

// Moves all of the batch's records into `own`, or none. It depends only on what the program did.
void tally_writes(Batch& batch, Catalog& catalog, std::size_t pod_size, Rank self,
                  Collectives& own);

// One sender's records for one owner.
struct TalliedRecords {
  Rank sender{};
  Rank owner{};
  Bytes records;
};

// By sender. They point into `total`.
std::vector<TalliedRecords> tallied_records(const Collectives& total);

using WriteVisitor = std::function<void(SharedArray&, Operation, const Tile::Write&)>;

// In program order. Returns false at the first record that is no write to an array.
bool for_each_write(Bytes records, Catalog& catalog, const WriteVisitor& visit);

}  // namespace polder::worker
