#pragma once

// Along each axis, a cell has the speed of its faster face, so that one at a wall or an outflow has
// that of the water which enters it. A face counts with its flow over the cell's depth, since a jet
// slows in a pool. But it counts no more than its velocity, for a cell that is just getting wet.
namespace flood {

inline constexpr float kLeastHazardDepth = 0.01F;  // a film's speed tells only of the time step
inline constexpr float kDebrisDepth = 0.25F;

}  // namespace flood
