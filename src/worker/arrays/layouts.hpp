// An array's new layout, from the call that asks for it to the saves that hold it.
#pragma once

#include <map>

#include "model/ids.hpp"
#include "polder/core.hpp"

namespace polder::worker {

using Cuts = std::array<std::vector<Index>, 3>;

struct Relayout {
  core::ArrayId array{};
  Level level{};             // of the group that knows of it
  std::map<Pod, Cuts> cuts;  // a job array's are under pod 0
  POLDER_FIELDS(array, level, cuts)
};

}  // namespace polder::worker
