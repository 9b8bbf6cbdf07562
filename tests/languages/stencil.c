// Reads STORE/start, moves it down by a row in each of three steps while a constant is added, and
// writes STORE/cells. Usage: c-stencil STORE/start STORE
#include <polder/stencil.h>
#include <polder/zarr.h>

static polder_field cells, columns, visits;

static void load_columns(const int64_t* first, size_t count, void* row, void* context) {
  (void)context;
  for (size_t x = 0; x < count; ++x) ((int64_t*)row)[x] = first[1] + (int64_t)x;
}

static void move_down(const polder_slice* slice, void* context) {
  (void)context;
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
  polder_write_zarr(output);
  int64_t count = 0;
  polder_gather(polder_job(), visits.array, (int64_t[]){39, 49}, 1, &count);
  if (polder_rank() == 0) polder_printf(polder_job(), "%d visits", (int)count);
  polder_finish();
}
