// What is left of 0.4.0 and 40150740, whose planners formed a tree of several tiers.
#pragma once

#include "stencil/saved_form.hpp"

namespace polder::stencil::migration {

// The legs of an opening. The saves of those releases count them.
Index legs_to_fit_of_0_4(std::size_t teams);

// Of the plans, only the present leg's itinerary is still of use.
SavedHeader take_header_of_0_4(Bytes& saved);

}  // namespace polder::stencil::migration
