// One leg's swap: the cells and the networks' values that its itinerary moves, and the planners'
// notes.
#pragma once

#include "stencil/packed_cells.hpp"
#include "stencil/planners.hpp"

namespace polder::stencil {

class Exchange {
 public:
  // The leg begins `steps_ahead` of the networks' present.
  Exchange(const Zones& zones, Index steps_ahead, const Itinerary& itinerary, Networks& networks);

  std::span<const Manifest> outgoing() const { return out_.manifests; }
  std::span<const Manifest> incoming() const { return in_.manifests; }

  // With which this team, and those that send it cells, begin the leg.
  std::span<const Box3> boxes() const { return boxes_; }

  // `packed` has the packed cells of each outgoing manifest, which must last until open().
  void send(core::Worker& worker, core::StepId step,
            std::span<const std::vector<core::Bytes>> packed, const Planners::Post& post);

  // Gives the networks their values, and any planners their notes. Returns the packed cells.
  std::vector<core::Bytes> open(std::vector<core::Packet> packets,
                                std::optional<Planners>& planners) const;

 private:
  // In order of rank. Where the grid wraps, a team may deal with several images of another, or of
  // itself.
  struct Dealings {
    std::vector<int> ranks;
    std::vector<Manifest> manifests;
    std::vector<Passage> passages;

    void add(int rank, const Passage& passage);
  };

  Networks& networks_;
  Dealings out_;
  Dealings in_;
  std::vector<Box3> boxes_;
  std::vector<std::string> values_;  // of the networks, for each outgoing passage
  core::Packet to_itself_;
};

}  // namespace polder::stencil
