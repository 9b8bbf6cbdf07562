#pragma once

#include <span>
#include <string>

#include "core/results.hpp"
#include "input/scenario.hpp"

namespace flood {

// The texts of gauges.csv, discharges.csv and balance.csv.
std::string gauge_table(const Scenario& scenario, std::span<const Report> reports);
std::string discharge_table(const Problem& problem, std::span<const Report> reports);
std::string balance_table(const Problem& problem, std::span<const Report> reports);

}  // namespace flood
