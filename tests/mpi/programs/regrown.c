// Pops an area, and pushes a larger one at the same address in the same superstep.
#include <bsp.h>
#include <stdio.h>

int main(void) {
  int cells[4] = {7};
  bsp_begin(1);
  bsp_push_reg(cells, sizeof(int));
  bsp_sync();
  bsp_pop_reg(cells);
  bsp_push_reg(cells, sizeof cells);
  bsp_sync();
  bsp_put(0, cells, cells, 3 * sizeof(int), sizeof(int));
  bsp_sync();
  printf("%d\n", cells[3]);
  bsp_end();
}
