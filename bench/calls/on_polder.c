// The calls of on_polder.cpp, from C.
#include <polder/polder.h>
#include <stdio.h>
#include <time.h>

enum { kLarge = 1 << 20 };
enum { kSend, kPut, kSum, kSumEach, kMaxEach, kCalls };

static double values[kLarge];
static polder_array array;
static polder_mailbox mail;
static polder_state list, total;
static int next;

static void ignore(int from, const void* run, size_t count, void* context) {
  (void)from, (void)run, (void)count, (void)context;
}

static double microseconds(int call, int doubles, int count) {
  polder_box theirs = polder_tile(array, next);
  theirs.end[0] = theirs.begin[0] + doubles;
  struct timespec start, end;
  timespec_get(&start, TIME_UTC);
  POLDER_FOR(step, 0, count) {
    if (call == kPut) polder_write_box(step, array, POLDER_PUT, theirs, values);
    if (call == kSum) polder_reduce(step, total, POLDER_ADD, values, doubles);
    if (call == kSumEach) polder_reduce_each(step, list, POLDER_ADD, values, doubles);
    if (call == kMaxEach) polder_reduce_each(step, list, POLDER_MAX, values, doubles);
    if (call != kSend) continue;
    polder_send(step, mail, next, values, doubles);
    polder_wait(step);
    polder_receive_runs(step, mail, ignore, NULL);
  }
  timespec_get(&end, TIME_UTC);
  return ((double)(end.tv_sec - start.tv_sec) * 1e6 + (double)(end.tv_nsec - start.tv_nsec) / 1e3) /
         count;
}

int main(void) {
  const char* const names[] = {"send", "put", "sum", "sum_each", "max_each"};
  polder_start();
  const int ranks = polder_group_size(0);
  const polder_element each = {POLDER_DOUBLE, sizeof(double)};
  const polder_array_spec spec = {.name = "cells",
                                  .element = each,
                                  .dimensions = 1,
                                  .layout.bounds.end = {(int64_t)kLarge * ranks}};
  array = polder_declare_array(&spec);
  mail = polder_declare_mailbox("mail", each, POLDER_OPEN);
  list = polder_declare_list("list", each);
  total = polder_declare_state("total", each, NULL);
  next = (polder_rank() + 1) % ranks;
  for (long at = 0; at < kLarge; ++at)
    values[at] = 1 / (double)(1 + (at * 7919 + polder_rank()) % 1009) - 0.01;
  for (int doubles = 1; doubles <= kLarge; doubles *= 1024) {
    const int count = doubles == kLarge ? 30 : 2000;
    for (int call = 0; call < kCalls; ++call) {
      microseconds(call, doubles, count / 10);
      const double took = microseconds(call, doubles, count);
      if (polder_rank() == 0) fprintf(stderr, "%s of %d: %.1f us\n", names[call], doubles, took);
    }
  }
  polder_finish();
}
