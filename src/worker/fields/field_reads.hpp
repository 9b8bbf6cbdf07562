// Reads of fields. The holder answers from its own memory, whenever it waits for its agent, and
// keeps no copy for a replay. So the reader treats what it gets as an observed value.
#pragma once

#include "worker/arrays/remote_read.hpp"
#include "worker/fields/fields.hpp"

namespace polder::worker {

class FieldReads {
 public:
  FieldReads(AgentConnection& agent, Fields& fields);

  // Of cells that Field has checked.
  std::vector<std::byte> gather(core::ArrayId id, std::span<const Point3> points);
  std::vector<std::byte> read_box(core::ArrayId id, const Box3& box);

  void answer_waiting();  // call it after each boundary

 private:
  class Read;

  AgentConnection& agent_;
  Fields& fields_;
  std::vector<to_worker::Demand> waiting_;  // of readers that were through a boundary sooner
};

}  // namespace polder::worker
