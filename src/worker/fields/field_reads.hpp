// Reads of fields, from this worker's own box or from what the others have published.
#pragma once

#include "worker/arrays/remote_read.hpp"
#include "worker/fields/fields.hpp"

namespace polder::worker {

// One read, of cells that Field has checked, as of the job's round. Throws UsageError.
class FieldRead {
 public:
  FieldRead(AgentConnection& agent, Fields& fields, core::ArrayId id, Round round,
            std::span<std::byte> out);

  void gather(std::span<const Point3> points);
  void read_box(const Box3& box);

 private:
  // So many cells of one row, for the result from `place` on.
  void add(const BoxOwners::Owner& owner, const Point3& first, Index cells, Index place);

  AgentConnection& agent_;
  Field& field_;
  Lookup lookup_;
  std::span<std::byte> values_;
  std::optional<core::RawView> own_;
  RemoteRead remote_;
  std::map<Rank, RemoteRead::Part*> parts_;
};

}  // namespace polder::worker
