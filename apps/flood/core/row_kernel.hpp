#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "core/kernel.hpp"
#include "core/scheme.hpp"

// The vector loops over a run of cells in one row. Every width gives the same bits.
namespace flood::kernel {

// The old state at a run's first cell. Planes must be padded as in a PlaneBuffer.
struct Surroundings {
  const float* bed = nullptr;
  const float* roughness = nullptr;  // Manning's n squared, or null for `uniform_roughness`
  float uniform_roughness = 0;
  Index ground_stride = 0;  // from row to row
  const float* depth = nullptr;
  const float* east = nullptr;
  const float* south = nullptr;
  Index water_stride = 0;
  Index next_new_row = 0;  // rows from here to the one that the caller is about to need
};

// What a step does at the east and south faces of a run of cells. See scheme::Face.
struct RowFaces {
  float* east = nullptr;
  float* south = nullptr;
  float* moved_east = nullptr;
  float* moved_south = nullptr;
};

// Steps the faces of `count` cells, and goes on to the end of a vector. Returns whether any of all
// those is deeper than `depth`.
bool compute_flows(const scheme::Coefficients& step, const Surroundings& old, Index count,
                   const RowFaces& faces, float depth);

// Updates `depth` from the faces, and stores their flows in `east` and `south`. It also reads the
// face before the first, and `moved_north`. Returns the least new depth.
float move_water(const RowFaces& faces, const float* moved_north, Index count, float* depth,
                 float* east, float* south);

// Bit n of `lines` stands for the line that is n lines east of these cells. Returns those of them
// that have a flow, or a cell as deep as `dry_depth`.
std::uint64_t find_wet(const float* depth, const float* east, const float* south, float dry_depth,
                       std::uint64_t lines);

// Exchanges `count` values.
void swap(float* one, float* other, Index count);

// Raises `greatest` to `depth`, and sets `arrival` where a cell first reaches `dry_depth`. It
// writes only what changes, so that quiet cells cost no memory traffic and no saves.
void record_peaks(const float* depth, Index count, float dry_depth, float time, float* greatest,
                  float* arrival);

}  // namespace flood::kernel
