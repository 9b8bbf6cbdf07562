#pragma once

#include "input/scenario.hpp"

namespace flood {

// Copies all of a store of frames into a netCDF file. A store that is not whole is only told of,
// since the other results must not fail for it.
void write_netcdf_frames(const Scenario& scenario, const std::filesystem::path& store,
                         const std::filesystem::path& path);

}  // namespace flood
