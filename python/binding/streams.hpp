// Python keeps no list of its open files, so a save looks for them among all objects.
#pragma once

#include "polder/binding.hpp"

namespace polder::python {

// For core::flush_before_saves.
std::set<int> flush_files(const std::set<int>& descriptors);

// For core::look_for_libraries_by.
core::Libraries find_libraries();

}  // namespace polder::python
