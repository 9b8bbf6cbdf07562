#pragma once

namespace flood {

// GDAL reads a non-number in an ESRI or GRASS ASCII grid as 0, ignores surplus values, puts a grid
// with a muddled header at the origin, and parses every row above the one that is wanted. This has
// it use AsciiRows instead, for a mosaic's tiles too.
void replace_ascii_grid_drivers();

// An item of such a dataset's metadata: what to change before GDAL's own tools read it rightly.
inline constexpr const char* kBeforeGdalTools = "BEFORE_GDAL_TOOLS";

}  // namespace flood
