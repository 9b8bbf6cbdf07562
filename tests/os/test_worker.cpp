// A worker for the channel's tests. Its argument says what it does.
#include <unistd.h>

#include <algorithm>
#include <cstdio>

#include "os/ipc/channel.hpp"
#include "os/ipc/envelope.hpp"

using namespace polder;

namespace {

// Returns each Found as a Send: first the same pieces, then copies made by `allocator`.
void echo(Port& port, Allocator& allocator) {
  while (true) {
    const auto found = std::get<to_worker::Found>(port.receive());
    from_worker::Send send;
    for (const Blob& blob : found.long_ones) send.parcels.push_back({.body = blob});
    for (const Blob& blob : found.long_ones) {
      send.parcels.push_back({.body = to_blob(to_bytes(blob), allocator)});
    }
    port.send(std::move(send));
  }
}

// Writes to a borrowed slot until it is killed, and never looks at the channel again.
void scribble(Port& port) {
  const auto buffer = port.allocate(kMaxPieceBytes);
  port.send(from_worker::Hint{std::to_string(::getpid())});
  while (true) {
    std::ranges::fill(buffer->bytes(), std::byte{0xff});
    ::usleep(100);
  }
}

// Sends its part of an outer round, and then nothing more.
void send_a_part(Port& port) {
  port.send(from_worker::Account{});
  port.send(from_worker::Send{.position = {{{.sent = Round{1}}, {}}}});
  std::fputs("sent\n", stderr);
  ::pause();
}

void name_a_slot_that_was_not_lent() {
  const std::string bytes = seal({.released = {4096}});
  if (::write(kFromWorkerFd, bytes.data(), bytes.size()) > 0) ::pause();
}

}  // namespace

int main(int argc, char** argv) {
  const std::string_view task = argc > 1 ? argv[1] : "";
  const std::unique_ptr<Port> port = connect_to_agent();
  if (!port) return 9;
  if (task == "echo") echo(*port, *port);
  if (task == "echo-from-heap") echo(*port, heap());
  if (task == "scribble") scribble(*port);
  if (task == "part") send_a_part(*port);
  if (task == "garble") name_a_slot_that_was_not_lent();
  for (int count = 0; count < 1000; ++count) port->send(from_worker::Hint{std::to_string(count)});
  std::fputs("last words", stderr);
  return 3;
}
