// What the programs of many small cases share. The first argument names the case.
#pragma once

#include <fcntl.h>
#include <mpi.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <initializer_list>
#include <string>

inline int rank = 0;

inline void meet() { MPI_Barrier(MPI_COMM_WORLD); }

inline void must(bool holds) {
  if (!holds) std::abort();
}

inline void say(const std::string& text) {
  std::puts(text.c_str());
  std::fflush(stdout);
}

inline void say(long number) { say(std::to_string(number)); }

inline void put(int file, const std::string& text) {
  must(write(file, text.data(), text.size()) == static_cast<ssize_t>(text.size()));
}

inline void put(const std::string& path, const std::string& text, int flags = O_TRUNC) {
  const int file = open(path.c_str(), O_WRONLY | O_CREAT | flags, 0666);
  put(file, text);
  close(file);
}

inline std::string get(int file, std::size_t most = 1 << 20) {
  std::string text(most, '\0');
  text.resize(read(file, text.data(), most));
  return text;
}

inline std::string get(const std::string& path) {
  const int file = open(path.c_str(), O_RDONLY);
  std::string text = file < 0 ? "absent" : get(file);
  close(file);
  return text;
}

// The test has seen the line only once a resume would replay all that came before it.
inline void gate(const std::string& name, MPI_Comm group = MPI_COMM_WORLD) {
  MPI_Barrier(group);
  if (rank == 0) say("at " + name);
  for (int is_open = 0; is_open == 0; usleep(10000)) {
    const char* const gates = std::getenv("GATES");
    is_open = access(((gates != nullptr ? gates : "..") + ("/gate-" + name)).c_str(), F_OK) == 0;
    MPI_Allreduce(MPI_IN_PLACE, &is_open, 1, MPI_INT, MPI_MAX, group);
  }
}

struct Case {
  const char* name;
  void (*run)();
};
#define CASE(name) \
  Case { #name, name }

inline int run_case(int count, char** words, std::initializer_list<Case> cases) {
  int level = 0;
  MPI_Init_thread(&count, &words, MPI_THREAD_FUNNELED, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (const Case& one : cases) {
    if (one.name != std::string(words[1])) continue;
    one.run();
    return MPI_Finalize();
  }
  return 2;
}
