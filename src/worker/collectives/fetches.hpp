// Reads that are delivered at a boundary. The boundary's own round takes the questions to the
// owners, and one more round brings the answers. Only the cells that are read travel or are logged.
#pragma once

#include "worker/collectives/requests.hpp"
#include "worker/fields/fields.hpp"
#include "worker/rounds/outbox.hpp"

namespace polder::worker {

// Throws UsageError unless the group at `level` holds all the points.
void require_in_group(SharedArray& array, std::span<const Index> points, Level level);

// Reads one element for each of `offsets`, and puts it there in `list`.
void read_into_list(BlobReader& reader, std::span<const std::uint64_t> offsets, PrivateBytes& list);

// Holds nothing between two boundaries, so a save needs none of it.
class Fetches {
 public:
  using Records = std::map<Rank, OutgoingBytes>;

  Fetches(Catalog& catalog, Fields& fields, Allocator& allocator)
      : catalog_(catalog), fields_(fields), allocator_(allocator) {}

  // The questions to fields go a round later, when their holders are known.
  enum class Source : bool { kArrays, kFields };
  void ask(const Requests& requests, Source source, Records& records);
  void take_question(Rank reader, const WriteHeader& header, BlobReader& parcel);
  Records answer();  // once the boundary's writes have landed
  void take_answer(Rank owner, const WriteHeader& header, BlobReader& parcel);
  void finish();

 private:
  struct Fetch {
    core::ArrayId array{};
    CellLists cells;
  };

  Catalog& catalog_;
  Fields& fields_;
  Allocator& allocator_;
  std::map<core::StateId, Fetch> fetches_;
};

}  // namespace polder::worker
