// How any process under a worker tells its agent what it is about to read: one datagram each way.
// The preloaded library uses this too, so it allocates nothing and needs no C++ runtime.
#pragma once

#include <sys/socket.h>
#include <sys/un.h>

#include <array>
#include <atomic>
#include <climits>
#include <cstdint>
#include <span>

namespace polder::input_socket {

// Holds the name of the agent's socket, in the abstract namespace.
inline constexpr const char* kSocketVariable = "POLDER_INPUTS";

// A symbol of the preloaded library.
inline constexpr const char* kRedirectsSymbol = "polder_redirects_reads";

enum class Act : std::uint8_t {
  kOpen,
  kStat,
  kList,
  kListAll,  // and the folders in it
  kUpdate,   // to read and write, with its content left as it is
  kWrite,
  kMakeFolder,
  kRemove,
  kResolve,  // its links
  kLoad,     // as native code
  kRun,      // a worker's executable, by the path that it was started with
  kStart,    // of a worker, with no path
  kDeclare,
  kDeclareInParts,
  kReadParts,
};

using Path = std::array<char, PATH_MAX>;

// The parts follow it, in the same datagram.
struct Request {
  Act act{};
  bool is_redirected = true;  // this process would open a copy if told to
  bool is_observing = false;
  Path path{};  // absolute
};

struct Part {
  std::uint64_t number = 0;
  std::uint64_t digest = 0;
};
inline constexpr std::size_t kMostParts = 2048;

// Whether this process is inside a function that it has given to observe().
inline std::atomic<bool> is_observing = false;
// Sets that, in the preloaded library.
void report_observing(bool now);

// The socket on which a process asks. It keeps that until it has acted on the answer, so that the
// agent can tell a file that is not open yet from one that is closed again.
class Line {
 public:
  Line() = default;
  Line(const Line&) = delete;
  Line& operator=(const Line&) = delete;
  ~Line();

  // Under another number, since a program may count on `open` to give the lowest.
  void keep(int socket);

 private:
  int socket_ = -1;
};

// Of a line, as the agent sees it.
struct Address {
  sockaddr_un name{};
  socklen_t length = 0;

  bool is_in_use() const;
};

// The path that the process should use: `path` itself, or one that is written to `other`. A
// relative path starts at the descriptor `folder`. Null if there is an agent, but it cannot be
// reached. To a declaration, the agent answers with a digest in place of a path. An agent that
// refuses gives no answer, but ends the job.
const char* ask(Act act, int folder, const char* path, Path& other,
                std::span<const Part> parts = {}, Line* kept = nullptr);

// Tells the agent of the executable and its libraries, if any are new since the last call.
void report_loaded_code();

// The same, for a worker that joins its job.
void report_start();

// Returns the address's length.
socklen_t address_of(const char* name, sockaddr_un& address);

}  // namespace polder::input_socket
