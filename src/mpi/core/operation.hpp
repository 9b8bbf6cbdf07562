// The operations of reductions.
#pragma once

#include <functional>

#include "mpi/core/datatype.hpp"

namespace polder::mpi {

// Null for a predefined one.
Handles<MPI_User_function*>& operations();

// On packed elements. The first operand comes from lower ranks, and the second takes the result.
using Combine = std::function<void(const std::string& lower, std::string& higher)>;

Combine combination(MPI_Op operation, MPI_Datatype type);

}  // namespace polder::mpi
