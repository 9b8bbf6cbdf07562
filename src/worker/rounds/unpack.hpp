// Puts what parcels bring into tiles and mailboxes.
#pragma once

#include "worker/rounds/early_writes.hpp"
#include "worker/rounds/parcels.hpp"

namespace polder::worker {

// Where a round stands in its boundary.
struct Stage {
  bool follows_turns = false;  // it is on the way out, so inner rounds may have come before it
  bool keeps_turns = false;    // for outer rounds that follow
  bool is_late = false;        // an inner round of wait()
  bool keeps_all = false;      // for views
};

// Applies parcels, which are sorted by sender, in the one fixed order: routes as declared, then
// records by sender and in program order, among them those of `early` that have a turn. Writes go
// to the live tile, and to the frozen one if there is any. Adds the arrays whose own cells the
// parcels wrote to `written`.
void unpack(Catalog& catalog, const Traffic& traffic, std::span<OpenParcel> parcels,
            FrozenTiles& frozen, IdSet<core::ArrayId>& written, EarlyWrites& early, Stage stage);

// A mailbox holds messages as they came. This puts them in order of sender, and empties it.
std::string take_messages(PrivateBytes& mailbox);

}  // namespace polder::worker
