// Puts what parcels bring into tiles and mailboxes.
#pragma once

#include "worker/collectives/fetches.hpp"
#include "worker/collectives/row_slices.hpp"
#include "worker/fields/field_writes.hpp"
#include "worker/rounds/early_writes.hpp"
#include "worker/rounds/parcels.hpp"

namespace polder::worker {

// Applies parcels, which are sorted by sender, in the one fixed order: routes as declared, then
// records by sender and in program order. Writes go to the live tile, and to the frozen one if
// there is any. Adds the arrays whose own cells were written to `written`. They go through `early`,
// if that is given. `tallied` has only records, of senders whose parcels have none, also by sender.
void unpack(Catalog& catalog, const Traffic& traffic, std::span<OpenParcel> parcels,
            std::span<OpenParcel> tallied, FrozenTiles& frozen, Fetches& fetches, RowSlices& slices,
            FieldWrites& field_writes, IdSet<core::ArrayId>& written, EarlyWrites* early);

}  // namespace polder::worker
