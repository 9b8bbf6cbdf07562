#include "cli/remote/transport/named_socket.hpp"

#include <sys/socket.h>
#include <sys/un.h>

namespace polder::remote {
namespace {

Descriptor new_socket() {
  return Descriptor(
      checked(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), "cannot make a socket"));
}

bool succeeds(decltype(::connect) call, const Descriptor& socket, const std::string& name) {
  sockaddr_un address{.sun_family = AF_UNIX};
  name.copy(&address.sun_path[1], sizeof address.sun_path - 1);
  return call(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
}

}  // namespace

Descriptor listen_at(const std::string& name) {
  Descriptor socket = new_socket();
  if (succeeds(::bind, socket, name) && ::listen(socket.get(), SOMAXCONN) == 0) return socket;
  return {};
}

Descriptor connect_to(const std::string& name) {
  Descriptor socket = new_socket();
  succeeds(::connect, socket, name);
  return socket;
}

std::optional<pid_t> own_peer_of(const Descriptor& socket) {
  ucred peer{};
  socklen_t size = sizeof peer;
  if (::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0 ||
      peer.uid != ::geteuid() || peer.pid == 0)
    return std::nullopt;
  return peer.pid;
}

}  // namespace polder::remote
