// Arrays as Zarr, in C. Each call means what it does in polder/zarr.hpp. Link to polder::zarr too.
#ifndef POLDER_ZARR_H
#define POLDER_ZARR_H

#include "polder/polder.h"

#ifdef __cplusplus
extern "C" {
#endif

typedef struct {
  const int64_t* frame;  // which, if the stored array has one more dimension
  int fill_missing;
  int as_stored;
} polder_zarr_options;

typedef struct polder_zarr_output polder_zarr_output;  // lives until the process ends

// `options` may be NULL.
void polder_read_zarr(polder_array array, const char* path,
                      const polder_zarr_options* options) POLDER_NOEXCEPT;

// Give a name for each dimension. With one more in front, each write adds a frame.
polder_zarr_output* polder_declare_zarr_output(polder_array array, const char* store,
                                               const char* const* dimensions,
                                               size_t count) POLDER_NOEXCEPT;
void polder_write_zarr(const polder_zarr_output* output) POLDER_NOEXCEPT;

#ifdef __cplusplus
}
#endif

#endif
