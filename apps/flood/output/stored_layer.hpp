// Reads back a Zarr store that a forecast has written, which is no input of a job. Any number of
// threads may do so at once. All calls throw InputError.
#pragma once

#include <filesystem>
#include <optional>

#include "core/window.hpp"

namespace flood {

// Each call opens the store, and unpacks all the chunks that it touches.
void read_stored(const std::filesystem::path& store, const std::string& layer,
                 const Plane<float>& values, std::optional<Index> frame = {});

// The seconds of each frame.
std::vector<double> frame_times(const std::filesystem::path& store);

}  // namespace flood
