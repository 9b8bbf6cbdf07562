// Reduces long rows in a small group. Each member gets one slice of every row with the boundary's
// own round, reduces it, and sends the result to all others in one more. No agent reads a value.
#pragma once

#include "worker/collectives/requests.hpp"
#include "worker/rounds/outbox.hpp"

namespace polder::worker {

// Holds nothing between two boundaries, so a save needs none of it.
class RowSlices {
 public:
  using Records = std::map<Rank, OutgoingBytes>;

  RowSlices(Catalog& catalog, Allocator& allocator, Rank self)
      : catalog_(catalog), allocator_(allocator), self_(self) {}

  void scatter(const Requests& requests, Range<Rank> group, Records& records);
  void take_terms(const WriteHeader& header, BlobReader& parcel);
  void reduce(const Requests& requests, Range<Rank> group, Records& records);
  void take_results(Rank member, const WriteHeader& header, BlobReader& parcel);

 private:
  struct Row {
    std::string terms;  // of this member's slice, row after row
    Request::Terms form;
    Range<Rank> group;
  };

  Catalog& catalog_;
  Allocator& allocator_;
  Rank self_;
  std::map<core::StateId, Row> rows_;
};

}  // namespace polder::worker
