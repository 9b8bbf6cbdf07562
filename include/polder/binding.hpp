// For bindings to languages that, unlike C and C++, can tell what their types are made of.
#pragma once

#include <string>

#include "polder/core.hpp"

namespace polder::core {

// Describes the element of the next array, state or mailbox that is declared, as by the names,
// types and offsets of its fields. A save with another description has another declaration.
void describe_next_element(Worker& worker, std::string description);

}  // namespace polder::core
