// The calls that start a process, which a WriteGuard refuses. vfork() cannot be wrapped, since it
// returns twice on one stack, so its child is stopped at its exec. A refused program seems to
// succeed in silence, so that its superstep comes to its end, where the guard's owner judges it.
#include <elf.h>
#include <pthread.h>
#include <spawn.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string_view>

#include "os/ipc/write_notice.hpp"
#include "os/preload/environment.hpp"
#include "os/preload/guarded_files.hpp"
#include "os/preload/next.hpp"
#include "os/preload/trapped_calls.hpp"

namespace {

using polder::preload::refuses_child;
using polder::preload::value_in;
using polder::preload::with_library_for_worker;

// The child of a fork may not call dlsym().
const auto next_execvpe = POLDER_NEXT(execvpe);

bool refuses_program() {
  if (refuses_child()) return true;
  polder::input_socket::tell(polder::input_socket::message::StartsChild{});
  return false;
}

enum class Linking : std::uint8_t { kDynamic, kStatic, kOtherWordSize };

// A script's is that of its interpreter.
Linking linking_of(const char* program, bool may_be_script = true) {
  const long file = ::syscall(SYS_openat, AT_FDCWD, program, O_RDONLY | O_NONBLOCK | O_CLOEXEC);
  if (file < 0) return Linking::kDynamic;
  const auto read = [&](auto& part, std::uint64_t offset) {
    return ::syscall(SYS_pread64, file, &part, sizeof part, offset) == sizeof part;
  };
  Elf64_Ehdr head{};
  const bool is_elf = read(head, 0) && std::memcmp(head.e_ident, ELFMAG, SELFMAG) == 0;
  bool has_no_loader = is_elf;
  for (std::uint64_t at = 0; has_no_loader && at < head.e_phnum; ++at) {
    Elf64_Phdr segment{};
    has_no_loader =
        !read(segment, head.e_phoff + at * sizeof segment) || segment.p_type != PT_INTERP;
  }
  std::array<char, 257> line{};
  if (!is_elf) ::syscall(SYS_pread64, file, line.data(), line.size() - 1, 0);
  ::syscall(SYS_close, file);
  if (may_be_script && line[0] == '#' && line[1] == '!') {
    char* const interpreter = &line[2] + std::strspn(&line[2], " \t");
    interpreter[std::strcspn(interpreter, " \t\n")] = '\0';
    return linking_of(interpreter, false);
  }
  if (is_elf && head.e_ident[EI_CLASS] != ELFCLASS64) return Linking::kOtherWordSize;
  return has_no_loader ? Linking::kStatic : Linking::kDynamic;
}

// Whoever empties the list asks not to be heard.
bool has_replaced_library(char* const* environment) {
  const char* const list = value_in(environment, "LD_PRELOAD");
  return list != nullptr && *list != '\0' && !std::strstr(list, "/proc/");
}

void trap_calls_of(const char* path) {
  polder::preload::trap_calls(path, linking_of(path) != Linking::kOtherWordSize);
}

// Before a program is started, if this library will not be in it. Returns whether the agent wants
// its calls trapped. Python runs `ldconfig`, which is static, merely to find a library.
bool tell_of_program(const char* path, char* const* environment, bool is_tool = true) {
  using namespace polder::input_socket;
  const bool is_heard = value_in(environment, kSocketVariable) != nullptr &&
                        value_in(environment, "LD_PRELOAD") != nullptr &&
                        !(is_tool && has_replaced_library(environment)) &&
                        linking_of(path) == Linking::kDynamic;
  if (is_heard || std::string_view(path).ends_with("/ldconfig")) return false;
  Path answer;
  const bool wants_trap = ask(Act::kRunUnheard, AT_FDCWD, "/", answer) == answer.data();
  polder::write_notice::tell_of_tool();
  return wants_trap && (*path == '\0' || ::syscall(SYS_faccessat, AT_FDCWD, path, X_OK) == 0);
}

// Of one that is searched for in PATH.
const char* path_of(const char* name, polder::input_socket::Path& path) {
  const char* folder = std::getenv("PATH");
  if (std::strchr(name, '/') != nullptr) return name;
  for (folder = folder != nullptr ? folder : "/bin:/usr/bin";; ++folder) {
    const auto length = static_cast<int>(std::strcspn(folder, ":"));
    std::snprintf(path.data(), path.size(), "%.*s%s%s", length, folder, length > 0 ? "/" : "",
                  name);
    if (::syscall(SYS_faccessat, AT_FDCWD, path.data(), X_OK) == 0) return path.data();
    folder += length;
    if (*folder == '\0') return name;
  }
}

int exec_program(const char* path, char* const* given, const auto& exec) {
  if (refuses_program()) ::_exit(0);
  // A wrapper that becomes the worker starts no tool. The socket's name has the agent's number.
  const char* const agent = std::getenv(polder::input_socket::kSocketVariable);
  const char* const dash = agent != nullptr ? std::strchr(agent, '-') : nullptr;
  const bool is_tool = dash == nullptr || std::strtol(dash + 1, nullptr, 16) != ::getppid();
  return with_library_for_worker(given, [&](char* const* environment) {
    if (tell_of_program(path, environment, is_tool) && is_tool) trap_calls_of(path);
    return static_cast<int>(exec(environment));
  });
}

// A trap cannot be undone, so a thread is spent on it.
int spawn_trapped(const char* path, const auto& spawn) {
  int result = 0;
  auto work = [&] {
    trap_calls_of(path);
    result = spawn();
  };
  const auto run = [](void* given) -> void* {
    (*static_cast<decltype(work)*>(given))();
    return nullptr;
  };
  pthread_t thread{};
  if (const int error = ::pthread_create(&thread, nullptr, run, &work); error != 0) return error;
  ::pthread_join(thread, nullptr);
  return result;
}

int spawn_program(const char* path, char* const* given, const auto& spawn) {
  return with_library_for_worker(given, [&](char* const* environment) {
    if (!tell_of_program(path, environment)) return spawn(environment);
    return spawn_trapped(path, [&] { return spawn(environment); });
  });
}

constexpr const char* kIdleProgram = "/bin/true";

// Without the caller's file actions, which may empty a file.
int spawn_idle(pid_t* child, char* const* environment) {
  const std::array<char*, 2> words{const_cast<char*>(kIdleProgram), nullptr};
  return POLDER_NEXT(posix_spawn)(child, kIdleProgram, nullptr, nullptr, words.data(), environment);
}

// Gives `exec` the words as an array, with `rest` just behind their end.
int with_words(const char* first, va_list& rest, const auto& exec) {
  va_list counted;
  va_copy(counted, rest);
  std::size_t count = 1;
  for (const char* word = first; word != nullptr; word = va_arg(counted, const char*)) ++count;
  va_end(counted);
  auto** const words = static_cast<char**>(alloca(count * sizeof(char*)));
  words[0] = const_cast<char*>(first);
  for (std::size_t at = 1; at < count; ++at) words[at] = va_arg(rest, char*);
  return exec(words);
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
#pragma GCC visibility push(default)
extern "C" {

pid_t fork() noexcept { return refuses_child() ? -1 : POLDER_NEXT(fork)(); }

int system(const char* command) { return refuses_program() ? 0 : POLDER_NEXT(system)(command); }

FILE* popen(const char* command, const char* mode) {
  if (refuses_program()) command = *mode == 'w' ? "cat >/dev/null" : kIdleProgram;
  return POLDER_NEXT(popen)(command, mode);
}

int posix_spawn(pid_t* child, const char* path, const posix_spawn_file_actions_t* actions,
                const posix_spawnattr_t* attributes, char* const* words, char* const* environment) {
  if (refuses_program()) return spawn_idle(child, environment);
  return spawn_program(path, environment, [&](char* const* variables) {
    return POLDER_NEXT(posix_spawn)(child, path, actions, attributes, words, variables);
  });
}

int posix_spawnp(pid_t* child, const char* name, const posix_spawn_file_actions_t* actions,
                 const posix_spawnattr_t* attributes, char* const* words,
                 char* const* environment) {
  if (refuses_program()) return spawn_idle(child, environment);
  polder::input_socket::Path path;
  return spawn_program(path_of(name, path), environment, [&](char* const* variables) {
    return POLDER_NEXT(posix_spawnp)(child, name, actions, attributes, words, variables);
  });
}

// Not through POLDER_NEXT: the child of a fork may not call dlsym().
int execve(const char* path, char* const* words, char* const* environment) noexcept {
  return exec_program(path, environment, [&](char* const* variables) {
    return ::syscall(SYS_execve, path, words, variables);
  });
}

int execv(const char* path, char* const* words) noexcept { return execve(path, words, environ); }

int execveat(int folder, const char* path, char* const* words, char* const* environment,
             int flags) noexcept {
  return exec_program(path, environment, [&](char* const* variables) {
    return ::syscall(SYS_execveat, folder, path, words, variables, flags);
  });
}

int fexecve(int file, char* const* words, char* const* environment) noexcept {
  return execveat(file, "", words, environment, AT_EMPTY_PATH);
}

int execvpe(const char* name, char* const* words, char* const* environment) noexcept {
  polder::input_socket::Path path;
  return exec_program(path_of(name, path), environment,
                      [&](char* const* variables) { return next_execvpe(name, words, variables); });
}

int execvp(const char* name, char* const* words) noexcept { return execvpe(name, words, environ); }

int execl(const char* path, const char* first, ...) noexcept {
  va_list rest;
  va_start(rest, first);
  const int result = with_words(first, rest, [&](char** words) { return execv(path, words); });
  va_end(rest);
  return result;
}

int execlp(const char* path, const char* first, ...) noexcept {
  va_list rest;
  va_start(rest, first);
  const int result = with_words(first, rest, [&](char** words) { return execvp(path, words); });
  va_end(rest);
  return result;
}

int execle(const char* path, const char* first, ...) noexcept {
  va_list rest;
  va_start(rest, first);
  const int result = with_words(
      first, rest, [&](char** words) { return execve(path, words, va_arg(rest, char* const*)); });
  va_end(rest);
  return result;
}

}  // extern "C"
#pragma GCC visibility pop
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
