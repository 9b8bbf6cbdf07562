// Writes to fields. They wait with their writer, by global index, since the cuts may still move.
// One more round at the job's next boundary takes them to the holders.
#pragma once

#include "worker/fields/fields.hpp"
#include "worker/rounds/outbox.hpp"

namespace polder::worker {

class FieldWrites {
 public:
  explicit FieldWrites(Fields& fields) : fields_(fields) {}

  // These throw UsageError.
  void scatter(core::ArrayId id, Operation operation, std::span<const Index> indices, Bytes values);
  void write_box(core::ArrayId id, Operation operation, const Box3& box, Bytes values);

  // At a boundary, in this order. Writes after the first call belong to the next boundary.
  void announce(Collectives& tally);
  static bool are_announced(const Collectives& total);
  std::map<Rank, OutgoingBytes> take_records(Allocator& allocator);
  void land(const WriteHeader& header, BlobReader& parcel);

  void save(Snapshot& state, Allocator& allocator) const;
  void restore(const Snapshot& state);
  static bool wait_in(const Snapshot& state);

 private:
  void add(core::ArrayId id, Operation operation, const Point3& first, Bytes values);

  Fields& fields_;
  std::string waiting_;  // rows, each after its header
  std::string announced_;
  std::map<std::uint16_t, core::RawView> cells_;  // by field, while one round lands
};

}  // namespace polder::worker
