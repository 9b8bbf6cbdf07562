#include "mpi/core/host.hpp"

#include <dlfcn.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <set>
#include <string>
#include <vector>

namespace polder::mpi {
namespace {

constinit gate::Board own_board;

using Variables = std::set<std::string>;  // each as NAME=VALUE
constinit const Variables* first_variables = nullptr;

Variables variables_in(char** environment) {
  Variables all;
  while (environment != nullptr && *environment != nullptr) all.insert(*environment++);
  return all;
}

std::string as_word(const std::string& text) {
  std::string word = " '";
  for (const char letter : text) word += letter == '\'' ? "'\\''" : std::string(1, letter);
  return word + '\'';
}

// A command starts with the variables of its host, which knows nothing of the program's setenv().
std::string with_changed_variables(const std::string& command) {
  const Variables now = variables_in(environ);
  if (now == *first_variables) return command;
  std::string line = "exec /usr/bin/env";
  for (const std::string& variable : *first_variables) {
    if (!now.contains(variable)) line += " -u" + as_word(variable.substr(0, variable.find('=')));
  }
  for (const std::string& variable : now) {
    if (!first_variables->contains(variable)) line += as_word(variable);
  }
  return line + " /bin/sh -c" + as_word(command);
}

[[noreturn]] void become_host(int count, char** arguments, char** environment) {
  Dl_info library{};
  ::dladdr(&own_board, &library);
  std::string host = library.dli_fname;
  host.replace(host.rfind('/') + 1, std::string::npos, "polder/polder-image");
  std::array<char, PATH_MAX> program{};
  if (::readlink("/proc/self/exe", program.data(), program.size() - 1) > 0) {
    std::vector<char*> words{host.data(), program.data()};
    words.insert(words.end(), arguments, arguments + count + 1);
    ::execve(host.c_str(), words.data(), environment);
  }
  std::perror(host.c_str());
  std::_Exit(EXIT_FAILURE);
}

// The library is linked with `-z initfirst`, so no other code of the program has run.
[[gnu::constructor(101)]] void start(int count, char** arguments, char** environment) {
  const auto address = reinterpret_cast<std::uintptr_t>(&own_board);
  if (address < gate::kImageBegin || address >= gate::kImageEnd)
    become_host(count, arguments, environment);
  ask_host(gate::Request::kStart, &own_board);
  first_variables = new Variables(variables_in(environment));
  std::setvbuf(stdout, nullptr, _IOLBF, 0);  // as under mpirun
}

}  // namespace

gate::Board& board() { return own_board; }

long ask_host(gate::Request request, const void* argument) {
  return ::syscall(gate::kSystemCall, request, argument);
}

void fail(const char* format, ...) {
  std::array<char, 4096> message{};
  const int used = std::snprintf(message.data(), message.size(), "%s: ", Call::name());
  va_list rest;
  va_start(rest, format);
  std::vsnprintf(&message[used], message.size() - used, format, rest);
  va_end(rest);
  std::fflush(nullptr);
  ask_host(gate::Request::kFail, message.data());
  std::abort();
}

}  // namespace polder::mpi

// In place of the C library's, since an image cannot fork. The host runs the command once.
extern "C" [[gnu::visibility("default")]] int system(const char* command) {
  if (command == nullptr) return 1;
  const std::string line = polder::mpi::with_changed_variables(command);
  return polder::mpi::ask_host(polder::gate::Request::kCommand, line.c_str());
}
