#pragma once

#include <vector>

#include "os/descriptor.hpp"

namespace polder {

// Sets the variables of model/standard_input.hpp. The offer stands while the result lives.
[[nodiscard]] std::vector<Descriptor> offer_standard_input(bool to_other_hosts);
// In an agent, which may outlive the launcher.
[[nodiscard]] std::vector<Descriptor> renew_offer_of_standard_input();

}  // namespace polder
