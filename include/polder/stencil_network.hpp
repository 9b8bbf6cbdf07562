// Networks couple single cells of a stencil inside an advance: probes, sources, and links between
// distant cells. polder/stencil.hpp declares and steps them.
#pragma once

#include "polder/handles.hpp"
#include "polder/stencil_core.hpp"

namespace polder {

// Nodes that each sit on one cell, and take a new value at every step. They start as zeros.
template <Plain T>
struct CellNetwork {
  std::size_t id = 0;
};

// Of a link between these cells. Nothing travels further than the stencil's reach in a step.
template <std::size_t N>
Index least_delay(const Point<N>& from, const Point<N>& to, Index reach) {
  Index distance = 1;
  for (std::size_t axis = 0; axis < N; ++axis) {
    distance = std::max(distance, std::abs(to[axis] - from[axis]));
  }
  return (distance + reach - 1) / reach;
}

// One node of a network, as a slice gives it.
template <Plain T, std::size_t N>
class Node {
 public:
  Node(const core::RawSlice& slice, core::NodeId id) : slice_(slice), id_(id) {}

  std::size_t number() const { return id_.number; }
  Point<N> cell() const {
    const Point<3> point = slice_.networks->cell_of(id_);
    Point<N> narrow;
    std::copy(point.at.end() - N, point.at.end(), narrow.at.begin());
    return narrow;
  }
  // As Slice::owned().
  bool is_owned() const { return slice_.owned.contains(slice_.networks->cell_of(id_)); }

  // In a kernel, as the step before left it.
  T value() const { return from(slice_.networks->value_of(slice_, id_)); }

  // In a kernel: what the other end of that link set, as many steps ago as the link's delay.
  T heard(std::size_t link) const { return from(slice_.networks->heard(slice_, id_, link)); }

 private:
  static T from(core::Bytes bytes) { return core::value_in<T>(bytes); }

  const core::RawSlice& slice_;
  core::NodeId id_;
};

}  // namespace polder
