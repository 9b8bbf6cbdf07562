#pragma once

#include <span>
#include <string>

#include "input/scenario.hpp"
#include "output/level_chart.hpp"
#include "output/relief.hpp"

namespace flood {

inline constexpr std::size_t kChartedGauges = 6;

struct MapContent {
  const Overview& overview;
  double time;          // how far the forecast has come
  std::string subject;  // such as "Greatest depth"
  std::string verdict;  // on the overview's flooded cells, such as "flooded"
  std::string key_title;
  std::span<const ColourClass> classes;
  std::vector<GaugeLevels> charts;                       // of the first gauges
  std::vector<std::pair<Window, std::string>> breaches;  // each with its label
};

// A PNG of something over shaded ground, with charts of levels.
std::string draw_map(const Scenario& scenario, const MapContent& content);

// That of a forecast's greatest depth.
std::string draw_map(const Scenario& scenario, const Overview& overview, const Tables& tables);

}  // namespace flood
