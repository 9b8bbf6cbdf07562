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
  kMake,  // a folder or a link
  kRemove,
  kResolve,  // its links
  kLoad,     // as native code
  kRun,      // a worker's executable, by the path that it was started with
  kStart,    // of a worker, with no path
  kDeclare,
  kDeclareInParts,
  kReadParts,
  kStatLink,  // without following it
};

// Whether the call tells the program if the path is there, and leaves it as it is.
constexpr bool looks(Act act) {
  return act <= Act::kListAll || act == Act::kResolve || act == Act::kStatLink;
}
constexpr bool changes(Act act) { return act >= Act::kWrite && act <= Act::kRemove; }

// Where a worker is in its program. A process that it starts is always outside.
enum class Place : std::uint8_t {
  kOutsideLoops,
  kInObserve,
  kOnTheWayIn,  // in a superstep that had begun before the save that it starts from
  kInSuperstep,
};

using Path = std::array<char, PATH_MAX>;

// The parts follow it, in the same datagram. Raise kChannelVersion with any change, or a worker of
// another release would hang where it should be refused.
struct Request {
  Act act{};
  bool is_redirected = true;  // this process would open a copy if told to
  Place place{};
  std::uint32_t moves = 0;  // how often this process has begun or ended a superstep
  Path path{};              // absolute
};

struct Part {
  std::uint64_t number = 0;
  std::uint64_t digest = 0;
};
inline constexpr std::size_t kMostParts = 2048;

// Whether this process is inside a function that it has given to observe().
inline std::atomic<bool> is_observing = false;
inline std::atomic<Place> place{};
inline std::atomic<std::uint32_t> moves = 0;
// These set them, in the preloaded library.
void report_observing(bool now);
void report_place(Place now);

// The path that the process should use: `path` itself, or one that is written to `other`. A
// relative path starts at the descriptor `folder`. Null if there is an agent, but it cannot be
// reached. To a declaration, the agent answers with a digest in place of a path. An agent that
// refuses gives no answer, but ends the job.
const char* ask(Act act, int folder, const char* path, Path& other,
                std::span<const Part> parts = {});

// Tells the agent of the executable and its libraries, if any are new since the last call.
void report_loaded_code();

// The same, for a worker that joins its job.
void report_start();

// Returns the address's length.
socklen_t address_of(const char* name, sockaddr_un& address);

}  // namespace polder::input_socket
