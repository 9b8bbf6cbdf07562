// The flows through faces as integers, which add up exactly in any order.
#pragma once

#include "core/structure_plans.hpp"
#include "core/volume.hpp"
#include "core/water.hpp"

namespace flood {

inline constexpr float kFlowUnits = 0x1p30F;  // in 1 m2/s

// 0 unless the face's cell is in the window.
inline Volume flow_through(const CellFace& face, const WaterView& water, const Window& window) {
  if (!window.contains(face.row, face.column)) return 0;
  const float flow = *(face.is_south ? water.south : water.east).at(face.row, face.column);
  return static_cast<std::int64_t>((face.is_reversed ? -flow : flow) * kFlowUnits);
}

// In m3/s.
inline double discharge_of(Volume flow, double cell_size) {
  return static_cast<double>(flow) / kFlowUnits * cell_size;
}

}  // namespace flood
