// Python keeps no list of its open files, so a save looks for them among all objects.
#pragma once

#include "polder/binding.hpp"

namespace polder::python {

// For core::flush_before_saves.
core::FlushedFiles flush_files(const std::set<int>& descriptors);

}  // namespace polder::python
