#pragma once

#include "core/results.hpp"
#include "input/scenario.hpp"

namespace flood {

// The CSV files of docs/flood.md.
StoreFiles table_files(const Scenario& scenario, const Tables& tables);

}  // namespace flood
