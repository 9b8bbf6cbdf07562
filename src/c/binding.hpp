// What the files of the C interface share.
#pragma once

#include "polder/job.hpp"
#include "polder/polder.h"

namespace polder::c {

Job& job();  // ends the process if polder_start() has not been called
core::Element element_of(polder_element element);
polder_box narrow(std::size_t dimensions, const Box<3>& wide);

}  // namespace polder::c
