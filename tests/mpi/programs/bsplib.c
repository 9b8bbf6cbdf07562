// Checks each call of BSPlib against its definition, again and again until $STOP_FILE appears.
// Standard input gives the number of processes.
#include <bsp.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#define CHECK(condition) ((condition) ? (void)0 : bsp_abort("line %d\n", __LINE__))

enum { INT = sizeof(int) };
static int wanted, self, count, next, previous;

static void check_memory(int round) {
  int cells[2] = {round + self, -1}, got[2] = {0}, value = 100 + self;
  bsp_push_reg(cells, sizeof cells);
  bsp_sync();
  bsp_put(next, &value, cells, 0, INT);
  value = -5;  // the put has its copy
  bsp_hpput(0, &self, cells, INT, INT);
  bsp_get(next, cells, 0, got, INT);
  cells[0] += 1000;  // a get reads at the end of the superstep, before puts land
  bsp_sync();
  CHECK(got[0] == round + next + 1000 && cells[0] == 100 + previous);
  bsp_hpget(0, cells, INT, got + 1, INT);
  bsp_pop_reg(cells);  // it lasts until the sync
  bsp_sync();
  CHECK(got[1] == count - 1);
}

static void check_registrations(void) {
  int first = 1, second = 2, third = 3;
  const int has_part = self != 1;
  bsp_push_reg(has_part ? &first : NULL, INT);
  bsp_push_reg(has_part ? &second : NULL, INT);
  bsp_push_reg(self == 0 ? &second : &third, INT);  // which hides the last on process 0
  bsp_sync();
  if (self == 0) bsp_put(2, &(int){7}, &second, 0, INT);
  bsp_pop_reg(has_part ? &first : NULL);
  bsp_pop_reg(self == 0 ? &second : &third);
  bsp_sync();
  if (self == 0) bsp_put(2, &(int){8}, &second, 0, INT);
  bsp_pop_reg(has_part ? &second : NULL);
  bsp_sync();
  CHECK(first == 1 && second == (self == 2 ? 8 : 2) && third == (self == 2 ? 7 : 3));
}

static void check_messages(void) {
  int size = INT, messages = 0, tag = -1;
  bsp_set_tagsize(&size);
  CHECK(size == 0);
  bsp_send(next, &self, NULL, 0);  // with the old size of tags, and never taken
  bsp_sync();
  bsp_get_tag(&size, &tag);
  CHECK(size == 0 && tag == -1);
  for (int other = 0; other < count; ++other) bsp_send(other, &self, (int[]){other, 9}, 2 * INT);
  bsp_set_tagsize(&size);
  CHECK(size == INT);
  bsp_sync();
  bsp_qsize(&messages, &size);
  CHECK(messages == count && size == count * 2 * INT);
  int payload[2] = {0};
  bsp_get_tag(&size, &tag);
  bsp_move(payload, INT);
  CHECK(size == 2 * INT && tag == 0 && payload[0] == self && payload[1] == 0);
  void *tag_at = NULL, *payload_at = NULL;
  for (int other = 1; other < count; ++other) {
    CHECK(bsp_hpmove(&tag_at, &payload_at) == 2 * INT);
    CHECK(*(int*)tag_at == other && ((int*)payload_at)[1] == 9);
  }
  bsp_get_tag(&size, &tag);
  CHECK(size == -1 && bsp_hpmove(&tag_at, &payload_at) == -1);
}

static void parallel_part(void) {
  bsp_begin(wanted);
  self = bsp_pid(), count = bsp_nprocs();
  next = (self + 1) % count, previous = (self + count - 1) % count;
  int is_over = 0;
  bsp_push_reg(&is_over, INT);
  for (int round = 0; !is_over; ++round) {
    const double before = bsp_time();
    check_memory(round);
    check_registrations();
    check_messages();
    if (self == 0) is_over = usleep(10000) == 0 && access(getenv("STOP_FILE"), F_OK) == 0;
    bsp_get(0, &is_over, 0, &is_over, INT);
    bsp_sync();
    CHECK(before >= 0 && bsp_time() >= before);
  }
  printf("process %d of %d\n", self, count);
  bsp_end();
}

int main(int argc, char** argv) {
  bsp_init(parallel_part, argc, argv);
  printf("%d available\n", bsp_nprocs());
  if (scanf("%d", &wanted) != 1) return 0;
  parallel_part();
  printf("alone again\n");
}
