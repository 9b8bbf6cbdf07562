// Stencils in C. Each call means what it does in polder/stencil.hpp.
#ifndef POLDER_STENCIL_H
#define POLDER_STENCIL_H

#include "polder/polder.h"

#ifdef __cplusplus
extern "C" {
#endif

typedef struct polder_stencil polder_stencil;  // lives until the process ends

typedef struct {
  const char* name;
  int dimensions;
  int64_t extents[3];
  int64_t reach;
  double cell_time_ns;  // 0 is the default, here and in the next
  int64_t exchange_every;
  polder_access access;
  int periodic[3];
} polder_stencil_spec;

typedef struct {
  polder_array array;  // for polder_gather, polder_scatter and their kin. A constant has none
  size_t number;
  size_t element_size;
} polder_field;

// Good until its callback returns, or its superstep ends.
typedef struct {
  polder_box box;
  polder_box owned;
  int64_t step;
  int dimensions;
  const void* cells;
} polder_slice;

// Several threads may be in a kernel at once.
typedef void (*polder_kernel)(const polder_slice* slice, void* context);
// Sets `count` cells of one row, from the point `first` on.
typedef void (*polder_load)(const int64_t* first, size_t count, void* cells, void* context);

polder_stencil* polder_declare_stencil(const polder_stencil_spec* spec) POLDER_NOEXCEPT;
polder_field polder_declare_field(polder_stencil* stencil, const char* name,
                                  polder_element element) POLDER_NOEXCEPT;
polder_field polder_declare_record(polder_stencil* stencil, const char* name,
                                   polder_element element) POLDER_NOEXCEPT;
// With `outside` NULL, cells beyond the grid are zeros.
polder_field polder_declare_constant(polder_stencil* stencil, const char* name,
                                     polder_element element, polder_load load, void* context,
                                     const void* outside) POLDER_NOEXCEPT;

polder_slice polder_own(polder_step step, polder_stencil* stencil) POLDER_NOEXCEPT;
void polder_advance(polder_stencil* stencil, int64_t steps, polder_kernel kernel,
                    void* context) POLDER_NOEXCEPT;
void polder_keep_stencil(polder_step step, polder_stencil* stencil) POLDER_NOEXCEPT;
void polder_revert_stencil(polder_step step, polder_stencil* stencil) POLDER_NOEXCEPT;

// A cell's address, unchecked. The other cells of its row lie next to it. The second gives a
// field's next value, or a record.
const void* polder_read_at(const polder_slice* slice, polder_field field,
                           const int64_t* point) POLDER_NOEXCEPT;
void* polder_write_at(const polder_slice* slice, polder_field field,
                      const int64_t* point) POLDER_NOEXCEPT;

typedef struct {
  size_t number;
  size_t element_size;
} polder_network;

typedef struct {
  size_t from;
  size_t to;
  int64_t delay;
} polder_link;

// Good until its visit returns.
typedef struct {
  const polder_slice* slice;
  polder_network network;
  size_t number;
  int64_t cell[3];
  int is_owned;
} polder_node;

typedef void (*polder_node_visit)(const polder_node* node, void* context);

// `cells` has the nodes' points, end to end.
polder_network polder_declare_network(polder_stencil* stencil, const char* name,
                                      polder_element element, const int64_t* cells,
                                      size_t node_count, const polder_link* links,
                                      size_t link_count) POLDER_NOEXCEPT;
void polder_for_each_node(const polder_slice* slice, polder_network network,
                          polder_node_visit visit, void* context) POLDER_NOEXCEPT;
void polder_node_value(const polder_node* node, void* value) POLDER_NOEXCEPT;
void polder_node_heard(const polder_node* node, size_t link, void* value) POLDER_NOEXCEPT;
void polder_set_node(const polder_node* node, const void* value) POLDER_NOEXCEPT;

#ifdef __cplusplus
}
#endif

#endif
