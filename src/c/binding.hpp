// What the files of the C interface share.
#pragma once

#include "polder/job.hpp"
#include "polder/stencil.h"

namespace polder::c {

Job& job();  // ends the process if polder_start() has not been called
core::Element element_of(polder_element element);
polder_box narrow(std::size_t dimensions, const Box<3>& wide);

// As polder_advance, called from the code at `caller`.
void advance(polder_stencil& stencil, Index steps, polder_kernel kernel, void* context,
             const void* caller) noexcept;

}  // namespace polder::c
