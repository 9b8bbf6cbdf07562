// Fortran passes MPI_IN_PLACE and its kin as the addresses of variables in a common block.
#pragma once

#include "mpi.h"

struct Markers {
  int bottom;
  int in_place;
  MPI_Status status_ignore;
  MPI_Status statuses_ignore;
};
static_assert(sizeof(MPI_Status) == 6 * sizeof(int), "as in generate.py");

extern "C" [[gnu::visibility("default")]] Markers polder_mpi_;

inline void* unless_marker(void* buffer) {
  if (buffer == &polder_mpi_.in_place) return MPI_IN_PLACE;
  return buffer == &polder_mpi_.bottom ? nullptr : buffer;
}

inline MPI_Status* unless_marker(MPI_Status* status) {
  const bool is_marker =
      status == &polder_mpi_.status_ignore || status == &polder_mpi_.statuses_ignore;
  return is_marker ? nullptr : status;
}
