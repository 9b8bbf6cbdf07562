#pragma once

#include <cstddef>
#include <memory>
#include <vector>

// Collocated finite volumes for the full shallow-water equations. They share no code with the flood
// model, which journal/flood-cross-check.md holds against them.
namespace godunov {

using Index = std::ptrdiff_t;
using Array = std::vector<double>;

inline constexpr double kGravity = 9.81;
inline constexpr double kWall = 1e30;

// Arrays go row by row from the north-west. Their outermost cells must be walls.
struct Basin {
  Index columns = 0;
  double cell_size = 1;
  double manning = 0;
  Array bed;                  // kWall where there is no ground
  Array depth;                // at the start
  Array gain;                 // m/s, of water that arrives at rest
  std::vector<bool> is_held;  // at its first depth, as a reservoir's total head

  Index size() const { return std::ssize(bed); }
  Index next(int axis) const { return axis == 0 ? 1 : columns; }  // east, or south
  bool is_ground(Index cell) const { return bed[cell] < kWall; }
  bool is_free(Index cell) const { return is_ground(cell) && !is_held[cell]; }
};

class Solver {
 public:
  virtual ~Solver() = default;

  virtual double longest_step() const = 0;
  virtual void step(double length) = 0;
  virtual double depth(Index cell) const = 0;
};

// The basin must outlive each.

// In double precision: MUSCL slopes of level, depth and velocity, HLLC fluxes and Heun's two
// stages. Stepped banks drag on it, so it is no judge of narrow oblique channels.
std::unique_ptr<Solver> second_order_solver(const Basin& basin);

// In single precision, with a reach of one cell: the scheme that lost to the staggered one.
std::unique_ptr<Solver> first_order_solver(const Basin& basin);

}  // namespace godunov
