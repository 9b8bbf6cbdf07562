// Sums in a variable, and prints as a ported program does: printing_sum lost|kept stdout|stderr
#include <polder/polder.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int count, char** words) {
  if (count != 3) return 2;
  FILE* const stream = strcmp(words[2], "stdout") == 0 ? stdout : stderr;
  polder_start();
  int64_t total = 0;
  if (strcmp(words[1], "kept") == 0) polder_keep(&total, sizeof total);
  fputs("working ", stream);
  POLDER_FOR(step, 0, POLDER_UNTIL_BREAK) {
    total += step.number;
    fputc('.', stream);
    if (step.number == 39) polder_end_loop(step);
  }
  polder_release(&total);
  fprintf(stream, "total %ld in process %d\n", total, getpid());
  polder_finish();
}
