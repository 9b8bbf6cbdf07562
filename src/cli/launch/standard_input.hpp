#pragma once

#include "os/descriptor.hpp"

namespace polder {

// Sets the variables of model/standard_input.hpp. The offer stands while the result lives.
[[nodiscard]] Descriptor offer_standard_input(bool to_other_hosts);

}  // namespace polder
