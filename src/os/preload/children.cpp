// The calls that start a process, which a WriteGuard refuses. vfork() cannot be wrapped, since it
// returns twice on one stack, so its child is stopped at its exec.
#include <spawn.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <cstdlib>

#include "os/preload/guarded_files.hpp"
#include "os/preload/next.hpp"

using polder::preload::refuses_child;

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
#pragma GCC visibility push(default)
extern "C" {

pid_t fork() noexcept { return refuses_child() ? -1 : POLDER_NEXT(fork)(); }

int system(const char* command) { return refuses_child() ? -1 : POLDER_NEXT(system)(command); }

FILE* popen(const char* command, const char* mode) {
  return refuses_child() ? nullptr : POLDER_NEXT(popen)(command, mode);
}

int posix_spawn(pid_t* child, const char* path, const posix_spawn_file_actions_t* actions,
                const posix_spawnattr_t* attributes, char* const* words, char* const* environment) {
  if (refuses_child()) return errno;
  return POLDER_NEXT(posix_spawn)(child, path, actions, attributes, words, environment);
}

int posix_spawnp(pid_t* child, const char* name, const posix_spawn_file_actions_t* actions,
                 const posix_spawnattr_t* attributes, char* const* words,
                 char* const* environment) {
  if (refuses_child()) return errno;
  return POLDER_NEXT(posix_spawnp)(child, name, actions, attributes, words, environment);
}

// Not through POLDER_NEXT: the child of a fork may not call dlsym().
int execve(const char* path, char* const* words, char* const* environment) noexcept {
  return refuses_child() ? -1 : static_cast<int>(::syscall(SYS_execve, path, words, environment));
}

int execv(const char* path, char* const* words) noexcept { return execve(path, words, environ); }

int execvp(const char* name, char* const* words) noexcept {
  return refuses_child() ? -1 : ::execvpe(name, words, environ);
}

}  // extern "C"
#pragma GCC visibility pop
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
