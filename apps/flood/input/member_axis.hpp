// The members of an ensemble in a netCDF file or a Zarr store.
#pragma once

#include "input/labelled_array.hpp"

namespace flood {

bool counts_members(const LabelledArray& cube, std::size_t dimension);

// Of the member that the scenario states. Throws InputError rather than guess.
Index place_of_member(const LabelledArray& cube, std::size_t dimension, const RasterFile& file);

}  // namespace flood
