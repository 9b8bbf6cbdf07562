// Reads STORE/start, moves it down by a row in each of three steps while a constant is added, and
// writes STORE/cells. Usage: c-stencil STORE/start STORE
#include <polder/stencil.h>
#include <polder/zarr.h>

static polder_field cells, columns, visits;
static polder_network relay;

// The first node counts the steps, and the second adds up what it hears of that.
static void step_node(const polder_node* node, void* context) {
  (void)context;
  int64_t value = 0, added = 1;
  polder_node_value(node, &value);
  if (node->number == 1) polder_node_heard(node, 0, &added);
  polder_set_node(node, &(int64_t){value + added});
}

static void print_node(const polder_node* node, void* step) {
  int64_t value = 0;
  polder_node_value(node, &value);
  if (node->cell[0] == 20) polder_printf(*(polder_step*)step, "heard %d", (int)value);
}

static void load_columns(const int64_t* first, size_t count, void* row, void* context) {
  (void)context;
  for (size_t x = 0; x < count; ++x) ((int64_t*)row)[x] = first[1] + (int64_t)x;
}

static void move_down(const polder_slice* slice, void* context) {
  (void)context;
  polder_for_each_node(slice, relay, step_node, NULL);
  const int64_t left = slice->box.begin[1];
  for (int64_t y = slice->box.begin[0]; y < slice->box.end[0]; ++y) {
    const int64_t* above = polder_read_at(slice, cells, (int64_t[]){y - 1, left});
    const int64_t* added = polder_read_at(slice, columns, (int64_t[]){y, left});
    int64_t* next = polder_write_at(slice, cells, (int64_t[]){y, left});
    for (int64_t x = 0; x < slice->box.end[1] - left; ++x) next[x] = above[x] + added[x];
  }
  for (int64_t y = slice->owned.begin[0]; y < slice->owned.end[0]; ++y) {
    for (int64_t x = slice->owned.begin[1]; x < slice->owned.end[1]; ++x)
      ++*(int64_t*)polder_write_at(slice, visits, (int64_t[]){y, x});
  }
}

int main(int argc, char** argv) {
  polder_start();
  if (argc != 3) polder_fail("give the stored array and the store");
  const polder_element whole = {.type = POLDER_INT64};
  polder_stencil* grid = polder_declare_stencil(
      &(polder_stencil_spec){.name = "grid", .dimensions = 2, .extents = {40, 50}, .reach = 1});
  cells = polder_declare_field(grid, "cells", whole);
  columns = polder_declare_constant(grid, "columns", whole, load_columns, NULL, NULL);
  visits = polder_declare_record(grid, "visits", whole);
  relay = polder_declare_network(grid, "relay", whole, (int64_t[]){19, 24, 20, 25}, 2,
                                 &(polder_link){0, 1, 1}, 1);
  polder_zarr_output* output =
      polder_declare_zarr_output(cells.array, argv[2], (const char*[]){"time", "y", "x"}, 3);

  polder_write_zarr(output);
  polder_read_zarr(cells.array, argv[1], NULL);
  POLDER_FOR(step, 0, 1) polder_keep_stencil(step, grid);
  polder_advance(grid, 5, move_down, NULL);
  POLDER_FOR(step, 0, 1) {
    polder_revert_stencil(step, grid);
    const polder_slice own = polder_own(step, grid);
    const int64_t area = (own.box.end[0] - own.box.begin[0]) * (own.box.end[1] - own.box.begin[1]);
    polder_scatter(step, cells.array, POLDER_ADD, (int64_t[]){0, 0}, 1, &area);
  }
  polder_advance(grid, 3, move_down, NULL);
  POLDER_FOR(step, 0, 1) {
    const polder_slice own = polder_own(step, grid);
    polder_for_each_node(&own, relay, print_node, &step);
  }
  polder_write_zarr(output);
  int64_t count = 0;
  polder_gather(polder_job(), visits.array, (int64_t[]){39, 49}, 1, &count);
  if (polder_rank() == 0) polder_printf(polder_job(), "%d visits", (int)count);
  polder_finish();
}
