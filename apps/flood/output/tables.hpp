#pragma once

#include "core/results.hpp"
#include "input/scenario.hpp"

namespace flood {

// The CSV files of docs/flood.md.
StoreFiles table_files(const Scenario& scenario, const Tables& tables);

inline constexpr const char* kForcingTable = "forcing_used.csv";
std::string forcing_table(const Problem& problem, std::span<const FeedRow> rows);

}  // namespace flood
