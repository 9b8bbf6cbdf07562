// `--network`: an interface, as in "ib0", or a subnet, as in "10.2.0.0/16".
#pragma once

#include <string>

namespace polder {

// Why the text can name no network. Empty if it can.
std::string refusal_of_network(const std::string& network);

// This host's address there. Throws UsageError if it has none.
std::string own_ip_on(const std::string& network);

}  // namespace polder
