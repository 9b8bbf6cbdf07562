#pragma once

#include <polder/stencil.hpp>

#include "cluster/editor_mail.hpp"
#include "core/nodes.hpp"

namespace flood {

// The structures' nodes, as a network of the forecast's stencil.
class StructureNetwork {
 public:
  StructureNetwork(polder::Job& job, polder::Stencil<2>& stencil, const Wiring& wiring);

  // Only to be read, and while the slice lasts.
  Nodes nodes(const polder::Slice<2>& slice) const;

  // In a kernel. Sets the slice's nodes to what `step_cells` makes of them, and to what they hear.
  void step(const polder::Slice<2>& slice,
            const std::function<void(const Nodes&)>& step_cells) const;

  void restore(const polder::Slice<2>& own, std::span<const NodeRecord> records) const;

  // Brings all records to the editor. It stands where a loop of the job may.
  void collect() const;
  std::vector<NodeRecord> collected(const polder::Step& step) const { return step.get(collected_); }

 private:
  const polder::Stencil<2>& stencil_;
  std::size_t links_;
  polder::CellNetwork<NodeState> network_;
  polder::List<NodeRecord> collected_;
  EditorMail<NodeRecord> mail_;
};

}  // namespace flood
