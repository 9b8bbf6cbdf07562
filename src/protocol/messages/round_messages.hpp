// What seats say to each other about rounds and reads.
#pragma once

#include <map>
#include <variant>

#include "model/worker_messages.hpp"

namespace polder {

// All that one seat sends to another in a round.
struct Batch {
  Claim claim;
  std::vector<Parcel> parcels;
  POLDER_FIELDS(claim, parcels)
};

// Asks whether the batch was sent, or with `again`, for the batch itself.
struct WantBatch {
  std::uint32_t attempt = 0;
  bool again = false;
  POLDER_FIELDS(attempt, again)
};

// Travels in the batch's lane, behind it. So if this comes and the batch has not, it was lost, and
// a large batch that is merely slow is never sent twice.
struct BatchWasSent {
  std::uint32_t attempt = 0;
  POLDER_FIELDS(attempt)
};

// The tallies of some seats, combined.
struct Count {
  Tally tally;
  std::map<Seat, std::vector<Seat>> senders;  // of batches, by receiver
  POLDER_FIELDS(tally, senders)
};

// Of the sender and the seats below it in the barrier's tree.
struct Subtotal {
  Count count;
  POLDER_FIELDS(count)
};

// Of the whole group.
struct Total {
  Count count;
  POLDER_FIELDS(count)
};

// From a child this asks for the total, and from any other seat for the subtotal. Without `again`,
// a large one is not sent, but only said to have been.
struct WantCount {
  std::uint32_t attempt = 0;
  bool again = false;
  POLDER_FIELDS(attempt, again)
};

// As BatchWasSent.
struct CountWasSent {
  std::uint32_t attempt = 0;
  POLDER_FIELDS(attempt)
};

struct RoundMessage {
  using Body =
      std::variant<Batch, WantBatch, BatchWasSent, Subtotal, Total, WantCount, CountWasSent>;

  Seat from{};
  Seat to{};
  Level level{};
  Round round{};
  ViewNumber view{};  // the sender's; within a pod, messages of other views are dropped
  Body body;
  POLDER_FIELDS(from, to, level, round, view, body)
};

// Lookups whose owners share a seat.
struct Query {
  std::uint64_t ticket = 0;
  std::vector<Lookup> lookups;
  POLDER_FIELDS(ticket, lookups)
};

struct Answer {
  std::uint64_t ticket = 0;
  std::optional<Answers> answers;  // none if the machine lacks that publication
  bool is_gone = false;            // and the owner has passed a later round of the pod
  POLDER_FIELDS(ticket, answers, is_gone)
};

}  // namespace polder
