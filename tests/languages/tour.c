// Makes every call of the C interface, and checks what it gives. With an argument, it ends with
// that misuse. Needs at least two pods.
#include <polder/polder.h>
#include <string.h>

#define EXPECT(condition) ((condition) ? (void)0 : polder_fail("not true: " #condition))

static const polder_element kWhole = {.type = POLDER_INT64};
static const int64_t kFar = INT64_C(1) << 36;

static void tour_arrays(int64_t rank, int64_t ranks) {
  const polder_array far = polder_declare_array(&(polder_array_spec){
      .name = "far", .element = kWhole, .dimensions = 1, .layout.bounds.end = {kFar}});
  const int64_t last = kFar - 1;
  const polder_box tail = {{kFar - 2}, {kFar}};
  EXPECT(polder_bounds(far).end[0] == kFar && polder_owner(far, &last) == ranks - 1);
  EXPECT(polder_tile(far, ranks - 1).end[0] == kFar);
  POLDER_FOR(step, 0, 1) {
    polder_write_box(step, far, POLDER_MAX, tail, (int64_t[]){rank, 0});
    polder_scatter(step, far, POLDER_ADD, &last, 1, (int64_t[]){10});
  }
  int64_t got[2];
  polder_read_box(polder_job(), far, tail, got);
  EXPECT(got[0] == ranks - 1 && got[1] == 10 * ranks);
  polder_gather(polder_job(), far, (int64_t[]){last, 0}, 2, got);
  EXPECT(got[0] == 10 * ranks && got[1] == 0);

  // The values may go where the points are.
  int64_t cells[1500];
  for (int i = 0; i < 1000; ++i) cells[i] = last;
  polder_gather(polder_job(), far, cells, 1000, cells + 500);
  for (int i = 500; i < 1500; ++i) EXPECT(cells[i] == 10 * ranks);
}

static void tour_pods(int64_t rank) {
  const int pod = polder_levels() - 1;
  const polder_array own = polder_declare_pod_array(
      &(polder_array_spec){
          .name = "own",
          .element = kWhole,
          .dimensions = 2,
          .layout = {.bounds.end = {2, 3}, .cuts = {NULL, (int64_t[]){1}}, .cut_counts = {0, 1}}},
      NULL);
  polder_declare_transfer(0, (polder_part){own, 1, {{1, 2}, {2, 3}}},
                          (polder_part){own, 0, {{0, 0}, {1, 1}}});
  POLDER_FOR(step, pod, POLDER_UNTIL_BREAK) {
    const polder_view view = polder_take_view(step, own, POLDER_WRITE, NULL, 0);
    if (view.tile.end[1] == 3) *(int64_t*)polder_cell(&view, (int64_t[]){1, 2}) += rank;
    if (step.number == 4) break;
  }
  int64_t got = 0;
  POLDER_FOR(step, 0, 1) polder_arrive_with(step, own, NULL, 0);
  polder_gather(polder_job(), own, (int64_t[]){0, 0}, 1, &got);
  EXPECT(got == 0);
  POLDER_FOR(step, 0, 1) {
    const polder_box tile = polder_take_view(step, own, POLDER_READ, NULL, 0).tile;
    polder_arrive_with(step, own, &tile, 1);
  }
  polder_gather(polder_job(), own, (int64_t[]){0, 0}, 1, &got);
  EXPECT(rank > 0 || got == 5 * (polder_group_size(pod) + 1L));

  const int64_t before = got;
  const polder_layout last_takes_all = {
      .bounds.end = {2, 3}, .cuts = {(int64_t[]){0}}, .cut_counts = {1}};
  POLDER_FOR(step, 0, 1) polder_relayout(step, own, &last_takes_all, 1);
  EXPECT(polder_owner(own, (int64_t[]){0, 0}) == rank / 2 * 2 + 1);
  polder_gather(polder_job(), own, (int64_t[]){0, 0}, 1, &got);
  EXPECT(got == before);
}

static void count_message(int from, const void* value, void* count) {
  EXPECT(*(const int64_t*)value == from);
  ++*(int64_t*)count;
}

static size_t copy_word(void* out, size_t capacity, void* word) {
  EXPECT(capacity == 3 * sizeof(int64_t));
  *(int64_t*)out = *(const int64_t*)word;
  return sizeof(int64_t);
}

static void tour_states(int64_t rank, int64_t ranks) {
  const polder_state total = polder_declare_state("total", kWhole, NULL);
  const polder_state chosen = polder_declare_state("chosen", kWhole, &kFar);
  const polder_state all = polder_declare_list("all", kWhole);
  const polder_mailbox mail = polder_declare_mailbox("mail", kWhole, POLDER_OPEN);
  int64_t got[3] = {0};
  EXPECT(polder_get(polder_job(), chosen, got, 3) == 1 && got[0] == kFar);
  POLDER_FOR(step, 0, 1) {
    polder_set(step, all, &kFar, 1);
    polder_append(step, all, &rank, 1);
    EXPECT(polder_get(step, all, got, 3) == 2 && got[0] == kFar && got[1] == rank);
    polder_reduce(step, total, POLDER_ADD, (int64_t[]){1, 2}, 2);
    polder_broadcast(step, chosen, &rank, 1, 1);
    polder_all_gather(step, all, &rank, 1);
    polder_send(step, mail, 0, &rank, 1);
    polder_arrive(step);
    polder_wait(step);
    EXPECT(polder_get(step, total, got, 1) == 1 && got[0] == 3 * ranks);
    EXPECT(polder_get(step, chosen, got, 1) == 1 && got[0] == 1);
    EXPECT(polder_get(step, all, got, 3) == (size_t)ranks && got[2] == 2);
  }
  EXPECT(polder_observe(polder_job(), copy_word, &ranks, got, sizeof got) == sizeof ranks);
  EXPECT(got[0] == ranks);
  int64_t messages = 0;
  polder_receive(polder_job(), mail, count_message, &messages);
  EXPECT(messages == (rank == 0 ? ranks : 0));
}

static void count_run(int from, const void* values, size_t count, void* runs) {
  EXPECT(count == 2 && ((const int64_t*)values)[1] == from);
  ++*(int64_t*)runs;
}

static void tour_lists(int64_t rank, int64_t ranks) {
  const polder_array ring = polder_declare_array(&(polder_array_spec){.name = "ring",
                                                                      .element = kWhole,
                                                                      .dimensions = 1,
                                                                      .layout.bounds.end = {ranks},
                                                                      .halo_after = {1},
                                                                      .access = POLDER_CLOSED,
                                                                      .periodic = {1}});
  const polder_state ghosts = polder_declare_ghosts("ghosts", ring, (int64_t[]){1}, 1);
  const polder_state fetched = polder_declare_list("fetched", kWhole);
  const polder_state row = polder_declare_list("row", kWhole);
  const polder_state before = polder_declare_state("before", kWhole, NULL);
  const polder_state place = polder_declare_state("place", kWhole, NULL);
  const polder_mailbox mail = polder_declare_mailbox("runs", kWhole, POLDER_OPEN);
  const int64_t pair[2] = {2, rank};
  POLDER_FOR(step, 0, 1) {
    const polder_view view = polder_take_view(step, ring, POLDER_WRITE, NULL, 0);
    *(int64_t*)polder_cell(&view, &rank) = 10 + rank;
    polder_fetch(step, fetched, ring, pair, 2);
    polder_reduce_each(step, row, POLDER_MAX, pair, 2);
    polder_reduce_before(step, before, POLDER_ADD, pair, 1);
    polder_find_place(step, place, POLDER_MAX, POLDER_FLOAT, (float[]){(float)rank}, 1, 5 * rank);
    polder_send(step, mail, 0, pair, 2);
  }
  int64_t got[2] = {0};
  POLDER_FOR(step, 0, 1) {
    EXPECT(polder_get(step, ghosts, got, 2) == 1 && got[0] == 11);
    EXPECT(polder_get(step, fetched, got, 2) == 2 && got[0] == 12 && got[1] == 10 + rank);
    EXPECT(polder_get(step, row, got, 2) == 2 && got[0] == 2 && got[1] == ranks - 1);
    EXPECT(polder_get(step, before, got, 1) == 1 && got[0] == 2 * rank);
    EXPECT(polder_get(step, place, got, 1) == 1 && got[0] == 5 * (ranks - 1));
    const polder_view view = polder_take_view(step, ring, POLDER_READ, NULL, 0);
    EXPECT(*(int64_t*)polder_cell(&view, (int64_t[]){rank + 1}) == 10 + (rank + 1) % ranks);
  }
  int64_t runs = 0;
  polder_receive_runs(polder_job(), mail, count_run, &runs);
  EXPECT(runs == (rank == 0 ? ranks : 0));
}

static void misuse(const char* which) {
  const polder_array cells = polder_declare_array(&(polder_array_spec){
      .name = "cells", .element = kWhole, .dimensions = 1, .layout.bounds.end = {8}});
  polder_view view = {0};
  POLDER_FOR(step, 0, 1) {
    view = polder_take_view(step, cells, POLDER_UPDATE, NULL, 0);
    if (strcmp(which, "range") == 0) polder_cell(&view, (int64_t[]){8});
  }
  polder_cell(&view, view.tile.begin);
}

int main(int argc, char** argv) {
  polder_start();
  polder_declare_input(argv[0]);
  tour_arrays(polder_rank(), polder_group_size(0));
  tour_pods(polder_rank());
  tour_states(polder_rank(), polder_group_size(0));
  tour_lists(polder_rank(), polder_group_size(0));
  if (argc > 1) misuse(argv[1]);
  polder_show_progress(3, 4, "stops", 1);
  if (polder_rank() == 0) polder_printf(polder_job(), "toured with %d", polder_group_size(0));
  polder_finish();
}
