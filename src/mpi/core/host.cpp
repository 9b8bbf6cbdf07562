#include "mpi/core/host.hpp"

#include <dlfcn.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <string>
#include <vector>

namespace polder::mpi {
namespace {

constinit gate::Board own_board;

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
  return polder::mpi::ask_host(polder::gate::Request::kCommand, command);
}
