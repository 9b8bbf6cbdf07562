// One leg's swap: the cells and the networks' values that its itinerary moves, and the planners'
// notes.
#pragma once

#include "stencil/cargo.hpp"
#include "stencil/planner_tree.hpp"

namespace polder::stencil {

class Exchange {
 public:
  Exchange(const Zones& zones, const Itinerary& itinerary, const PlannerTree::Post& post,
           Networks& networks);

  // Both are in order of rank.
  std::span<const Manifest> outgoing() const { return out_.manifests; }
  std::span<const Manifest> incoming() const { return in_.manifests; }

  // With which this team, and those that send it cells, begin the leg.
  std::span<const Box3> boxes() const { return boxes_; }

  // `cargo` has the packed cells of each outgoing manifest.
  void send(core::Worker& worker, core::StepId step,
            std::vector<std::vector<core::Bytes>> cargo) const;

  // Gives the networks their values, and any planners their notes. Returns the packed cells.
  std::vector<core::Bytes> open(std::span<const core::Packet> packets,
                                std::optional<PlannerTree>& planners) const;

 private:
  struct Dealings {
    std::vector<int> ranks;
    std::vector<Manifest> manifests;

    Manifest& with(int rank);
  };

  Move partner(int rank) const;  // with no cells, if it only trades notes
  Passage passage(const Move& from, const Move& to) const {
    return {zones_.grid(), zones_.steps(), from.box, to.next};
  }

  Zones zones_;
  Itinerary itinerary_;
  Networks& networks_;
  Dealings out_;
  Dealings in_;
  std::vector<Box3> boxes_;
  std::map<int, std::string> notes_;  // by rank
};

}  // namespace polder::stencil
