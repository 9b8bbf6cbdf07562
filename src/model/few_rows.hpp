// A whole reduction in one place, where no partial sum has to travel.
#pragma once

#include "model/collectives.hpp"

namespace polder {

// The same bytes as elements_of(reduce_rows(...)). Each row is as long as `results`.
void reduce_few_rows(Collective::Kind kind, core::Type type, std::span<const core::Bytes> rows,
                     std::span<std::byte> results);

}  // namespace polder
