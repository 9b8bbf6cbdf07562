#pragma once

#include "core/results.hpp"
#include "ensemble/ensemble.hpp"
#include "output/level_chart.hpp"

namespace flood {

// By gauge, from the members' tables. Throws InputError.
std::vector<GaugeLevels> read_gauges(const Ensemble& ensemble);

// The CSV files of docs/flood-ensembles.md.
StoreFiles gauge_tables(const Ensemble& ensemble, std::span<const GaugeLevels> gauges);

}  // namespace flood
