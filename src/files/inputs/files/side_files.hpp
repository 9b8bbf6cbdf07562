// Files beside a raster that give its cells another meaning. A program cannot simply declare them:
// they may come later, and a GIS writes statistics into one whenever it shows the raster.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

namespace polder::inputs {

// Followed by a file that is read in parts. Its digest is the record's `first.detail`, since only a
// finished job goes by it. One that runs compares what its workers have decoded.
inline const std::string kSideFileOf = "a side file of ";

// The same for none as for those that hold only statistics.
std::uint64_t digest_of_side_files(const std::filesystem::path& raster);

}  // namespace polder::inputs
