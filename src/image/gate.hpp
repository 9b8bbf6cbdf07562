// How a program in an image calls its host: a system call that Linux does not have. The program
// keeps no address of the host, so any process of the host can go on with a saved image.
#pragma once

#include <cstddef>
#include <cstdint>

namespace polder::gate {

// All libraries of the program lie between these addresses, and nothing of the host does.
inline constexpr std::uintptr_t kImageBegin = 0x3000'0000'0000;
inline constexpr std::uintptr_t kImageEnd = 0x4000'0000'0000;

inline constexpr long kSystemCall = 0x504f4c;

// The system call's first argument. Saves hold programs that use these numbers and structs.
enum class Request : long {
  kStart,     // (Board*): the libraries are loaded, and none of their code has run
  kExchange,  // (Exchange*)
  kFinalize,  // from now on, a rank that exits with an error lets the others finish
  kFail,      // (const char* message)
  kCommand,   // (const char* line): as system()
  kOfPacer,   // only images of release 0.4.0 ask this, and any answer will do
  kOffer,     // (Outbox*)
};

// In the program's memory. The host fills it in.
struct Board {
  int rank = 0;
  int ranks = 1;
  bool is_paced = false;  // only in images of release 0.4.0, which may be waiting for that to end
};

struct Parcel {
  int rank = 0;
  const char* bytes = nullptr;
  std::size_t size = 0;
};

// What the rank has yet to send. The host takes it at a boundary that a sleep or a file passes, and
// then sets the count to 0.
struct Outbox {
  const Parcel* parcels = nullptr;  // null while they change
  std::size_t parcel_count = 0;
};

// Sends the parcels, and passes boundaries until something has arrived.
struct Exchange {
  const Parcel* parcels = nullptr;
  std::size_t parcel_count = 0;
  const char* waiting_call = nullptr;  // for the report of a deadlock. Null: pass just one boundary
  bool unused = false;

  // The host sets these. What has arrived is in order of sender, and good until the next exchange.
  bool is_sent = false;
  const char* arrived = nullptr;
  std::size_t arrived_size = 0;
};

}  // namespace polder::gate
