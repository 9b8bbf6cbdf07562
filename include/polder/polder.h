// Polder's C interface. docs/c.md introduces it, and each call means what it does in C++.
// A misuse ends the job with a message, and the call does not return.
#ifndef POLDER_POLDER_H
#define POLDER_POLDER_H

#include <stddef.h>
#include <stdint.h>

#include "polder/inlining.h"

#ifdef __cplusplus
#define POLDER_NOEXCEPT noexcept
extern "C" {
#else
#define POLDER_NOEXCEPT
#endif

typedef enum {
  POLDER_PLAIN,  // bytes that take no arithmetic
  POLDER_INT32,
  POLDER_INT64,
  POLDER_UINT32,
  POLDER_UINT64,
  POLDER_FLOAT,
  POLDER_DOUBLE
} polder_type;
typedef enum { POLDER_PUT, POLDER_ADD, POLDER_MIN, POLDER_MAX } polder_operation;
typedef enum {
  POLDER_OPEN,
  POLDER_OPEN_IN_POD,
  POLDER_CLOSED,
  POLDER_OPEN_ON_DEMAND
} polder_access;
typedef enum { POLDER_READ, POLDER_WRITE, POLDER_OVERWRITE, POLDER_UPDATE } polder_view_mode;

typedef struct {
  polder_type type;
  size_t size;  // needed for POLDER_PLAIN only
} polder_element;

// An array of N dimensions uses the first N entries here, and in every other array of three.
typedef struct {
  int64_t begin[3];
  int64_t end[3];
} polder_box;

typedef struct {
  polder_box bounds;
  const int64_t* cuts[3];  // where new tiles start. With none, the tiles are even blocks
  size_t cut_counts[3];
} polder_layout;

typedef struct {
  const char* name;
  polder_element element;
  int dimensions;
  polder_layout layout;
  int64_t halo_before[3];
  int64_t halo_after[3];
  polder_access access;
  int periodic[3];  // whether the halo shows the other end of that dimension
} polder_array_spec;

typedef struct {
  uint32_t id;
} polder_array;
typedef struct {
  uint32_t id;
  size_t element_size;
} polder_state;  // one value, or a list
typedef struct {
  uint32_t id;
  size_t element_size;
} polder_mailbox;

typedef struct {
  polder_array array;
  int pod;  // whose copy of a pod array; -1 for a job array
  polder_box box;
} polder_part;

typedef struct {
  uint64_t id;  // 0 once the loop has ended
  int64_t number;
} polder_step;

// Good until the boundary is passed, or an inner loop starts.
typedef struct {
  polder_box tile;
  polder_box reach;  // the tile, and for POLDER_READ its halo
  char* origin;      // the cell at tile.begin
  ptrdiff_t strides[3];
  int dimensions;
  polder_array array;
  const uint64_t* clock;
  uint64_t taken_at;
} polder_view;

void polder_start(void) POLDER_NOEXCEPT;
void polder_finish(void) POLDER_NOEXCEPT;
__attribute__((noreturn)) void polder_fail(const char* message) POLDER_NOEXCEPT;

int polder_rank(void) POLDER_NOEXCEPT;
int polder_levels(void) POLDER_NOEXCEPT;           // the pod is the last level
int polder_group_size(int level) POLDER_NOEXCEPT;  // at level 0, the number of ranks

// Declarations, outside all loops.
polder_array polder_declare_array(const polder_array_spec* spec) POLDER_NOEXCEPT;
// `layouts` has one entry for each pod, or is NULL to give each pod the layout in `spec`.
polder_array polder_declare_pod_array(const polder_array_spec* spec,
                                      const polder_layout* layouts) POLDER_NOEXCEPT;
void polder_declare_transfer(int level, polder_part from, polder_part to) POLDER_NOEXCEPT;
// With `initial` NULL, the value starts as zero bytes.
polder_state polder_declare_state(const char* name, polder_element element,
                                  const void* initial) POLDER_NOEXCEPT;
polder_state polder_declare_list(const char* name, polder_element element) POLDER_NOEXCEPT;
polder_mailbox polder_declare_mailbox(const char* name, polder_element element,
                                      polder_access access) POLDER_NOEXCEPT;
// A list that holds the cells at this worker's `points`, as a halo would. Runs a job superstep.
polder_state polder_declare_ghosts(const char* name, polder_array array, const int64_t* points,
                                   size_t count) POLDER_NOEXCEPT;
void polder_declare_input(const char* path) POLDER_NOEXCEPT;

polder_box polder_bounds(polder_array array) POLDER_NOEXCEPT;
polder_box polder_tile(polder_array array, int rank) POLDER_NOEXCEPT;
int polder_owner(polder_array array, const int64_t* point) POLDER_NOEXCEPT;

// At this superstep's boundary. `layouts` has one entry, or for a pod array one for each pod of the
// job.
void polder_relayout(polder_step step, polder_array array, const polder_layout* layouts,
                     size_t count) POLDER_NOEXCEPT;

// A loop of `count` supersteps at `level`. With POLDER_UNTIL_BREAK it is open-ended. Leaving it by
// `break`, `return` or `goto` passes the boundary.
#define POLDER_FOR(step, level, count)                           \
  for (polder_step step __attribute__((cleanup(polder_leave))) = \
           polder_open_loop(level, count, __FILE__, __LINE__);   \
       (step).id != 0; polder_next(&(step)))
#define POLDER_UNTIL_BREAK INT64_MIN

polder_step polder_open_loop(int level, int64_t count, const char* file, int line) POLDER_NOEXCEPT;
void polder_next(polder_step* step) POLDER_NOEXCEPT;
void polder_leave(polder_step* step) POLDER_NOEXCEPT;  // does nothing if the loop has ended
// Makes this superstep its loop's last. The body goes on, and the loop then runs out.
void polder_end_loop(polder_step step) POLDER_NOEXCEPT;
void polder_arrive(polder_step step) POLDER_NOEXCEPT;
void polder_arrive_with(polder_step step, polder_array array, const polder_box* boxes,
                        size_t count) POLDER_NOEXCEPT;
void polder_wait(polder_step step) POLDER_NOEXCEPT;

// The calls that only read, polder_observe and polder_printf also take this in place of a step.
polder_step polder_job(void) POLDER_NOEXCEPT;

// A writable view may change `boxes`, or the whole tile if that is NULL.
polder_view polder_take_view(polder_step step, polder_array array, polder_view_mode mode,
                             const polder_box* boxes, size_t count) POLDER_NOEXCEPT;
// A cell's address, checked. The other cells of its row lie next to it.
void* polder_cell(const polder_view* view, const int64_t* point) POLDER_NOEXCEPT;

// `points` holds one index for each dimension, point after point. A box's values are row-major.
void polder_gather(polder_step step, polder_array array, const int64_t* points, size_t count,
                   void* out) POLDER_NOEXCEPT;
void polder_scatter(polder_step step, polder_array array, polder_operation operation,
                    const int64_t* points, size_t count, const void* values) POLDER_NOEXCEPT;
void polder_read_box(polder_step step, polder_array array, polder_box box,
                     void* out) POLDER_NOEXCEPT;
void polder_write_box(polder_step step, polder_array array, polder_operation operation,
                      polder_box box, const void* values) POLDER_NOEXCEPT;

// Makes `size` bytes of the program's own outlive rollbacks and resumes, until the superstep around
// this call ends, or else the job. Release a variable that does not live that long.
void polder_keep(void* variable, size_t size) POLDER_NOEXCEPT;
void polder_release(const void* variable) POLDER_NOEXCEPT;
#ifndef __cplusplus
#define polder_keep(...) (polder_forbid_inlining(), polder_keep(__VA_ARGS__))
#endif

// Counts are in elements. Returns how many the state holds, and copies at most `capacity`.
size_t polder_get(polder_step step, polder_state state, void* out, size_t capacity) POLDER_NOEXCEPT;
void polder_set(polder_step step, polder_state state, const void* values,
                size_t count) POLDER_NOEXCEPT;
void polder_append(polder_step step, polder_state list, const void* values,
                   size_t count) POLDER_NOEXCEPT;

void polder_reduce(polder_step step, polder_state result, polder_operation operation,
                   const void* values, size_t count) POLDER_NOEXCEPT;
void polder_reduce_each(polder_step step, polder_state list, polder_operation operation,
                        const void* values, size_t count) POLDER_NOEXCEPT;  // element by element
// Over the members of lower rank.
void polder_reduce_before(polder_step step, polder_state result, polder_operation operation,
                          const void* values, size_t count) POLDER_NOEXCEPT;
// The place of the POLDER_MIN or POLDER_MAX, as POLDER_INT64. These values' count from `first`.
void polder_find_place(polder_step step, polder_state result, polder_operation operation,
                       polder_type type, const void* values, size_t count,
                       int64_t first) POLDER_NOEXCEPT;
// A collective read, even of a closed array. The boundary puts the values into `list`.
void polder_fetch(polder_step step, polder_state list, polder_array array, const int64_t* points,
                  size_t count) POLDER_NOEXCEPT;
void polder_broadcast(polder_step step, polder_state result, const void* values, size_t count,
                      int root) POLDER_NOEXCEPT;
void polder_all_gather(polder_step step, polder_state list, const void* values,
                       size_t count) POLDER_NOEXCEPT;

void polder_send(polder_step step, polder_mailbox mailbox, int rank, const void* values,
                 size_t count) POLDER_NOEXCEPT;
// Takes all delivered messages, and calls `handle` with each. It may call Polder itself.
void polder_receive(polder_step step, polder_mailbox mailbox,
                    void (*handle)(int from, const void* value, void* context),
                    void* context) POLDER_NOEXCEPT;
// The same, with one call for all the messages of each sender.
void polder_receive_runs(polder_step step, polder_mailbox mailbox,
                         void (*handle)(int from, const void* values, size_t count, void* context),
                         void* context) POLDER_NOEXCEPT;

// For what a program cannot compute again. `look` writes at most `capacity` bytes to `out`, and
// returns how many. A replay gets the same bytes and count without a call of `look`.
size_t polder_observe(polder_step step, size_t (*look)(void* out, size_t capacity, void* context),
                      void* context, void* out, size_t capacity) POLDER_NOEXCEPT;

// Prints one line (give no newline).
__attribute__((format(printf, 2, 3))) void polder_printf(polder_step step, const char* format,
                                                         ...) POLDER_NOEXCEPT;

// For `--collect`: this worker has just written the file or folder. Only the files of a static
// program or tool need this.
void polder_publish(const char* path) POLDER_NOEXCEPT;

// Tells the status how far the job has come from `start` to `end`, in a unit such as "s simulated".
void polder_show_progress(double now, double end, const char* unit, double start) POLDER_NOEXCEPT;

// 1 once `polder stop --finish` has been given. It is observed: ask on one rank, and broadcast it.
int polder_asked_to_finish(polder_step step) POLDER_NOEXCEPT;

#ifdef __cplusplus
}
#endif

#endif
