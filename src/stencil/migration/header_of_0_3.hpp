// The start of a stencil's bytes in the saves of releases 0.2.0 and 0.3.0, in which every team
// held the cuts between all.
#pragma once

#include "stencil/saved_form.hpp"

namespace polder::stencil::migration {

SavedHeader take_header_of_0_3(Bytes& saved, const Reader& reader);

}  // namespace polder::stencil::migration
