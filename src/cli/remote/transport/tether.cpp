#include "cli/remote/transport/tether.hpp"

#include <sys/socket.h>

#include <algorithm>

namespace polder::remote {

void Tether::send(const Note& note) {
  if (std::ranges::find(unsent_, note) == unsent_.end()) unsent_.push_back(note);
  flush();
}

void Tether::flush() {
  for (; !unsent_.empty(); unsent_.pop_front()) {
    const ssize_t size =
        ::send(socket_.get(), &unsent_.front(), sizeof(Note), MSG_DONTWAIT | MSG_NOSIGNAL);
    if (size < 0 && errno != EPIPE && errno != ECONNRESET && !is_closed()) return;
  }
}

std::vector<Note> Tether::receive() {
  flush();
  std::vector<Note> notes;
  for (Note note; !is_closed();) {
    const ssize_t size = ::recv(socket_.get(), &note, sizeof note, MSG_DONTWAIT);
    if (size < 0 && errno == EAGAIN) break;
    if (size == sizeof note) {
      notes.push_back(note);
    } else if (size >= 0 || errno != ECONNRESET) {  // which comes before the last notes
      socket_ = {};
    }
  }
  return notes;
}

}  // namespace polder::remote
