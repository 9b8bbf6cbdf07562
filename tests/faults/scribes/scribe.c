// Carries out a plan of writes with the streams, descriptors and mappings of C.
// See ../writing_plans.py.
#define _GNU_SOURCE
#include <fcntl.h>
#include <polder/polder.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#define IS(word, text) (strcmp(word, text) == 0)

static struct File {
  int is_open, descriptor;
  FILE* stream;
  char* mapping;
  long size, place;
} files[64];

static void require(int holds) {
  if (!holds) polder_fail("a call on a file has failed");
}

static void open_file(struct File* file, const char* way, const char* path, const char* mode) {
  *file = (struct File){.is_open = 1, .descriptor = -1};
  if (IS(way, "buffered") || IS(way, "lines")) {
    file->stream = fopen(path, IS(mode, "e") ? "r+" : mode);
    require(file->stream != NULL);
    if (IS(way, "lines")) setlinebuf(file->stream);
    return;
  }
  const int flags = O_WRONLY | O_CREAT | (IS(mode, "a") ? O_APPEND : O_TRUNC);
  file->descriptor = open(path, IS(mode, "e") ? O_RDWR : flags, 0644);
  require(file->descriptor >= 0);
  if (IS(way, "mapping")) {
    file->size = lseek(file->descriptor, 0, SEEK_END);
    file->mapping = mmap(NULL, file->size, PROT_READ | PROT_WRITE, MAP_SHARED, file->descriptor, 0);
    require(file->mapping != MAP_FAILED);
  } else if (IS(way, "stdout")) {
    require(dup2(dup(file->descriptor), STDOUT_FILENO) >= 0);
    file->stream = stdout;
  }
}

static void write_row(struct File* file, const char* text, char filler, int count) {
  static char row[1 << 14];
  const int length = snprintf(row, sizeof row, "%s%*s\n", text, count, "");
  memset(row + strlen(text), filler, count);
  if (file->stream) {
    fputs(row, file->stream);
  } else if (file->mapping) {
    memcpy(file->mapping + file->place, row, length);
  } else {
    require(write(file->descriptor, row, length) == length);
  }
}

static void close_file(struct File* file) {
  if (file->stream) require((file->stream == stdout ? fflush : fclose)(file->stream) == 0);
  if (file->mapping) munmap(file->mapping, file->size);
  if (file->descriptor >= 0) close(file->descriptor);
  file->is_open = 0;
}

static void perform(const char* plan_name, int64_t now) {
  FILE* const plan = fopen(plan_name, "r");
  char act[16], way[16], name[99], text[99], path[128], other[4096];
  int tick, rank, slot, number;
  while (fscanf(plan, "%d %d %15s %d %15s %98s %98s %d", &tick, &rank, act, &slot, way, name, text,
                &number) == 8) {
    if (tick != now || rank != polder_rank()) continue;
    struct File* const file = &files[slot];
    snprintf(path, sizeof path, "out/%s", name);
    if (IS(act, "open") && !file->is_open) {
      open_file(file, way, path, text);
    } else if (IS(act, "write") || IS(act, "stamp")) {
      write_row(file, text, (char)(IS(act, "stamp") ? 'a' + getpid() % 26 : '.'), number);
    } else if (IS(act, "seek")) {
      file->place = number;
      require((file->stream ? fseek(file->stream, number, SEEK_SET)
                            : lseek(file->descriptor, number, SEEK_SET)) >= 0);
    } else if (IS(act, "flush") && file->stream) {
      fflush(file->stream);
    } else if (IS(act, "close")) {
      close_file(file);
    } else if (IS(act, "rename")) {
      snprintf(other, sizeof other, "out/%s", text);
      require(rename(path, other) == 0);
    } else if (IS(act, "remove")) {
      require(remove(path) == 0 || number == 0);
    } else if (IS(act, "echo")) {
      snprintf(other, sizeof other, "/bin/echo %s >>%s", text, path);
      require(system(other) == 0);
    } else if (IS(act, "gate")) {
      fprintf(stderr, "at %s\n", name);
      snprintf(other, sizeof other, "%s%s", plan_name, name);
      while (access(other, F_OK) != 0) usleep(10000);
    }
  }
  fclose(plan);
}

int main(int count, char** words) {
  polder_start();
  require(count == 5);
  polder_declare_input(words[4]);
  const polder_element whole = {.type = POLDER_INT64};
  polder_declare_array(&(polder_array_spec){
      .name = "open", .element = whole, .dimensions = 1, .layout.bounds.end = {64}});
  mkdir("out", 0755);
  const int64_t epochs = atoi(words[2]);
  const int64_t steps = atoi(words[3]);
  perform(words[1], -1);
  POLDER_FOR(epoch, 0, epochs) {
    perform(words[1], epoch.number * (steps + 1));
    POLDER_FOR(step, polder_levels() - 1, steps) {
      perform(words[1], epoch.number * (steps + 1) + 1 + step.number);
    }
  }
  perform(words[1], epochs * (steps + 1));
  polder_finish();
}
