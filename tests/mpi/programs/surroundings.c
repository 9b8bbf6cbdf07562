// Reaches one file by several paths, and hands variables to a command.
#include <fcntl.h>
#include <limits.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static void write_and_read(const char* name, const char* other_name) {
  static int count;
  FILE* file = fopen(name, "w");
  fprintf(file, "%d\n", ++count);
  fclose(file);
  char line[16] = "nothing\n";
  file = fopen(other_name, "r");
  if (file != NULL && fgets(line, sizeof line, file) != NULL) fclose(file);
  fputs(line, stdout);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  char whole[PATH_MAX];
  strcat(getcwd(whole, sizeof whole - 8), "/file");
  write_and_read("file", whole);
  write_and_read(whole, "file");
  if (symlink("file", "latest") != 0 || mkdir("member", 0777) != 0) return 1;
  write_and_read("file", "latest");
  const int reader = open("latest", O_RDONLY), writer = open(whole, O_WRONLY);
  char letter = 0;
  if (write(writer, "w", 1) != 1 || read(reader, &letter, 1) != 1) return 1;
  printf("%c\n", letter);
  for (int turn = 0; turn < 1000; ++turn) {
    if (chdir("member") != 0 || chdir("..") != 0) return perror("chdir"), 1;
  }
  if (mkdir("member/inner", 0777) != 0 || symlink("member/inner", "link") != 0) return 1;
  write_and_read("link/../beside", "member/beside");

  setenv("FRAME", "it's 7", 1);
  unsetenv("HOME");
  if (system("echo \"$FRAME ${HOME-unset}\" > by-command") != 0) return 1;
  MPI_Finalize();
}
