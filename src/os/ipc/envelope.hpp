// What passes over a channel's sockets: frames whose attachments stay in the arena, and the
// bookkeeping of who has borrowed which slot.
//
// Each slot that the agent grants and each attachment that it sends is one loan. The worker ends a
// loan by naming its offset once. Until then the agent keeps the slot out of use.
#pragma once

#include <string>
#include <vector>

#include "model/frame.hpp"
#include "os/ipc/channel_variable.hpp"
#include "os/ipc/shared_memory.hpp"

namespace polder {

// What a worker inherits. The numbers are clear of those that a wrapping shell script would use.
inline constexpr std::string_view kChannelVersion = "8";
inline constexpr int kArenaFd = 100;
// One socket for each direction: on a shared one, the agent's read would wake the waiting worker.
inline constexpr int kToWorkerFd = 101;
inline constexpr int kFromWorkerFd = 102;
inline constexpr int kLifelineFd = 103;  // a pipe that carries nothing, and closes with the agent
inline constexpr const char* kTableVariable = "POLDER_TABLE";  // set if the next two are open
inline constexpr int kTableFd = 104;
inline constexpr int kBellFd = 105;
// Where workers share cores, a wake-up for each message would be most of what their agent costs.
// So it watches only the bell. This is then set to the worker's rank, whose desk says that there is
// something to read, and the worker rings for what cannot wait until the agent's next turn.
inline constexpr const char* kDeskVariable = "POLDER_DESK";

// A worker keeps at most this much of each size class in stock.
inline constexpr std::size_t kMaxStockBytes = std::size_t{8} << 20;

struct Reference {
  std::uint64_t offset = 0;
  std::uint32_t size = 0;
  std::optional<Digest> digest;
  POLDER_FIELDS(offset, size, digest)
};

using SlotCounts = std::array<std::uint32_t, kSizeClasses>;

// Wanted slots are granted with the next message to the worker. An envelope from a worker with no
// message asks for them at once.
struct Envelope {
  std::string header;  // empty if there is no message
  std::vector<Reference> attachments;
  std::vector<Slot> granted;
  SlotCounts wanted{};
  std::vector<std::uint64_t> released;
  POLDER_FIELDS(header, attachments, granted, wanted, released)
};

// The envelope's bytes, after their length.
std::string seal(const Envelope& envelope);

// Cuts a socket's bytes into envelopes.
class EnvelopeReader {
 public:
  // One call to read(2), and its result. Call it only when next() has nothing more.
  ssize_t read_from(int socket);
  std::optional<Envelope> next();  // throws Malformed

 private:
  std::vector<char> buffer_;
  std::size_t begin_ = 0;
  std::size_t end_ = 0;
};

std::shared_ptr<Buffer> copy_of(const Buffer& piece, Allocator& allocator);

}  // namespace polder
