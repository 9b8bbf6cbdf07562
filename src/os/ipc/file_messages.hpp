// What a process under a worker tells its agent of files, other than that it is about to make a
// call on a name. See input_socket.hpp. A message is about the request's path, if it has one.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <variant>

namespace polder::input_socket {

struct ByteRange {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
};

// A message's comment says what a yes means. The others always get a no.
struct Reply {
  bool yes = false;
  ByteRange bytes;
};

// Whether the program has led each standard stream, by its number, to a file of its own.
using Redirected = std::array<bool, 3>;

namespace message {

// These have no path. See worker/loops/stretches.hpp.
struct EndsStretch {  // yes: a superstep has left a file open
  Redirected redirected{};
};
struct BeginsStretch {
  Redirected redirected{};
};
struct Finishes {
  Redirected redirected{};
};
struct Syncs {  // for a save. Yes: the worker holds no file
  Redirected redirected{};
};
struct Observes {};     // afresh, for the first time
struct StartsChild {};  // which may change any file unheard

// These name a descriptor's file. See os/preload/ordered_writes.hpp.
struct WillWrite {  // yes: it must leave out the reply's bytes
  ByteRange bytes;
  bool overwrites = false;
};
struct WillCut {};  // yes: it must leave that out
struct EditsUnheard {
  bool maps = false;  // and so may never write. Otherwise a stream of C is about to
};
struct HasAppended {               // and closed the file
  std::optional<ByteRange> bytes;  // if all of them are known to lie there
};

// Of a file on which the save had a stream open. See worker/loops/saved_streams.hpp.
struct HasLostStream {
  bool is_begun_by_an_edit = false;
};
struct FindsShort {};  // than at the save. Yes: no change explains that

// Follows a kRunUnheard that got kDone, and names the tool. See os/ipc/trap_listener.hpp.
struct IsTrapped {};

}  // namespace message

using Message =
    std::variant<std::monostate, message::EndsStretch, message::BeginsStretch, message::Finishes,
                 message::Syncs, message::Observes, message::StartsChild, message::WillWrite,
                 message::WillCut, message::EditsUnheard, message::HasAppended,
                 message::HasLostStream, message::FindsShort, message::IsTrapped>;
static_assert(std::is_trivially_copyable_v<Message>);

}  // namespace polder::input_socket
