#pragma once

#include <span>

#include "input/scenario.hpp"
#include "output/layer.hpp"

namespace flood {

// A Zarr (format 2) group of layers with their coordinates, as xarray and GDAL expect them. Each
// block is a chunk. Empty ones are written too, or nobody could tell a whole store from half of
// one.

inline constexpr const char* kCrsArray = "spatial_ref";  // only with a coordinate system

// All of its files but the chunks. `attributes` are the group's, in JSON.
StoreFiles describe_results(const Scenario& scenario, std::span<const Layer> layers, Index side,
                            std::string_view attributes = "");

std::string chunk_name(const Layer& layer, const Window& block, Index side);

// `values` has all of a block's square, also beyond the grid.
std::string pack_chunk(std::span<const float> values);
void unpack_chunk(std::string_view bytes, std::span<float> values);

// The files that add a frame of depths to a store, once its chunks are there. `zarray` describes
// those chunks. `is_described`: this process has already described a frame.
StoreFiles describe_frames(const Scenario& scenario, Index frame, double time,
                           const std::string& zarray, bool is_described);

// Those of the frames' files to which a GIS may add its statistics.
StoreFiles gdal_notes_of_frames(const Placement& map);

}  // namespace flood
