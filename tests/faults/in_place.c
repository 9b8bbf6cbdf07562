// A tool for test_static_tools.py, which links it statically: `in_place ACT FILE [TEXT]`.
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>

static int put(const char* name, const char* mode, const char* text) {
  FILE* const file = fopen(name, mode);
  return file == NULL || fputs(text, file) < 0 || fclose(file) != 0;
}

static int count(const char* name) {
  FILE* const file = fopen(name, "r+");
  int number = 0;
  if (file == NULL || fscanf(file, "%d", &number) != 1) return 1;
  rewind(file);
  return fprintf(file, "%03d", number + 1) < 0 || fclose(file) != 0;
}

int main(int words, char** word) {
  struct stat found;
  if (words < 3) return 2;
  if (strcmp(word[1], "count") == 0) return count(word[2]);
  if (strcmp(word[1], "remove") == 0) return remove(word[2]) != 0;
  if (strcmp(word[1], "size") == 0)
    return stat(word[2], &found) != 0 || printf("%ld", (long)found.st_size) < 0;
  if (words < 4) return 2;
  if (strcmp(word[1], "rename") == 0) return rename(word[2], word[3]) != 0;
  return put(word[2], word[1], word[3]);
}
