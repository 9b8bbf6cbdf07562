#pragma once

#include <filesystem>

namespace flood {

// Of any version, whatever its name.
bool begins_as_netcdf(const std::filesystem::path& path);

// Classic netCDF reads as zeros beyond its end, so half of a download would be a dry forecast.
// Call this before the file is opened. Files of other kinds pass.
void refuse_if_cut_short(const std::filesystem::path& path);

}  // namespace flood
