// Any bytes on a trunk of the launch tree become whole lines of its calls. The messages in them
// decode, or are Malformed.
#include <fcntl.h>
#include <sys/socket.h>

#include "cli/remote/transport/messages.hpp"
#include "cli/remote/transport/switchboard.hpp"
#include "cli/remote/transport/wire.hpp"
#include "harness.hpp"
#include "os/files/line_sink.hpp"

using namespace polder;
using namespace polder::remote;

namespace {

constexpr std::size_t kMostBytes = 16384;  // which a socket holds unread

std::pair<Descriptor, Descriptor> socket_pair() {
  std::array<int, 2> ends{};
  checked(::socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), "socketpair");
  return {Descriptor(ends[0]), Descriptor(ends[1])};
}

void read_message(const std::string& bytes) {
  fuzz::passes<Malformed>([&] { decode<Words>(bytes); });
  fuzz::passes<Malformed>([&] { decode<Request>(bytes); });
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (size == 0 || size > kMostBytes) return -1;
  auto [trunk, far_end] = socket_pair();
  auto [call, caller] = socket_pair();
  Switchboard board(ends_of(std::move(trunk)));
  board.connect(CallNumber{1}, ends_of(std::move(call)));
  write_fully(far_end.get(), fuzz::text_of(data, size));
  for (const auto& [number, lines] : board.pass_on().unconnected) {
    POLDER_ASSERT(number != CallNumber{1});
    for (const std::string& line : lines) {
      POLDER_ASSERT(line.find('\n') == line.npos);
      if (Wire::is_message(line)) read_message(Wire::message_in(line));
    }
  }
  for (const std::string& message : Wire(caller.get(), caller.get()).receive({}).messages)
    read_message(message);
  return 0;
}
