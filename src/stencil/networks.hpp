// The values of a stencil's networks, for the nodes and links near a team's cells.
#pragma once

#include "polder/stencil_core.hpp"
#include "stencil/delay_line.hpp"

namespace polder::stencil {

// Gives each delay of 0 its least value. Throws UsageError if a node or a link cannot be.
void complete(core::NetworkSpec& spec, const Grid& grid);

class Networks : public core::Networks {
 public:
  Networks(const Grid& grid, std::span<const core::NetworkSpec> specs);

  // These make room for the links that pass these cells, and for so many steps after the present.
  void hold(const Box3& cells);
  void look_ahead(Index steps);
  void pass(Index steps);

  // A box for each node in there.
  std::vector<Box3> cells_with_nodes(const Box3& cells) const;

  // Before a kernel's call. Gives its nodes their old values again.
  void carry_on(const core::RawSlice& slice);

  // Both teams of a passage can tell which values it has, so those go end to end.
  std::string pack(const Passage& passage);
  void unpack(const Passage& passage, core::Bytes packed);  // or zeros, if there are no bytes
  void note_missing() { are_missing_ = true; }  // from a save, so that reading a value throws

  Point3 cell_of(core::NodeId node) const override;
  std::vector<std::size_t> nodes_in(std::size_t network, const Box3& box) const override;
  core::Bytes value_of(const core::RawSlice& slice, core::NodeId node) override;
  core::Bytes heard(const core::RawSlice& slice, core::NodeId node, std::size_t link) override;
  void set(const core::RawSlice& slice, core::NodeId node, core::Bytes value) override;
  std::vector<core::InTransit> in_transit(const core::RawSlice& slice,
                                          std::size_t network) override;

 private:
  struct Wiring {
    std::size_t first_link = 0;  // these two among all lines
    std::size_t first_node = 0;
    std::vector<std::size_t> nodes_by_cell;
    std::vector<std::vector<std::size_t>> lines_from;  // by node
  };

  void require_values() const;
  DelayLine& line_of(core::NodeId node);
  std::vector<std::span<std::byte>> values_in(const Passage& passage);

  Grid grid_;
  std::span<const core::NetworkSpec> specs_;
  std::vector<Wiring> wirings_;
  std::vector<DelayLine> lines_;  // a node's own value is a line to itself, with a delay of 1
  std::vector<DelayLine*> held_;
  Index steps_ahead_ = 0;
  bool are_missing_ = false;
};

}  // namespace polder::stencil
