// Local sockets with a name and no file. A name is free again as soon as its socket is closed.
#pragma once

#include <optional>

#include "os/descriptor.hpp"

namespace polder::remote {

Descriptor listen_at(const std::string& name);   // none if the name is taken
Descriptor connect_to(const std::string& name);  // see own_peer_of

// The process at the other end, if there is one and it is this user's. Anybody may take a name.
std::optional<pid_t> own_peer_of(const Descriptor& socket);

}  // namespace polder::remote
