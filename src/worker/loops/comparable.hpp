// Which values a replay must compute alike, byte for byte, and what is said if it does not.
#pragma once

#include "worker/arrays/catalog.hpp"

namespace polder::worker {

bool has_stencil(const Catalog& catalog);

bool is_comparable(const core::Element& element);  // it has no padding
bool is_comparable(const Catalog& catalog, const PrivateBytes& state);

// `subjects` are such as "array 'heat'".
std::string describe_other_values(const std::vector<std::string>& subjects);

}  // namespace polder::worker
