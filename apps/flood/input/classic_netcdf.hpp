#pragma once

#include <filesystem>

namespace flood {

// Classic netCDF reads as zeros beyond its end, so half of a download would be a dry forecast.
// Files of other kinds pass.
void refuse_if_cut_short(const std::filesystem::path& path);

}  // namespace flood
