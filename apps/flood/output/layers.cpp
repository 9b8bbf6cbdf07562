#include "output/layers.hpp"

#include "input/state_file.hpp"

namespace flood {

using enum Layer::Kind;

std::vector<Layer> layers_of(const Problem& problem) {
  std::vector<Layer> layers{
      {"final_depth", "Depth at the end", "m", &FinalCells::depth},
      {"greatest_depth", "Greatest depth", "m", &FinalCells::greatest_depth},
      {"arrival_time", "Time at which the water arrived", "s", &FinalCells::arrival_time, kMoment}};
  if (problem.hazard != Hazard::kNone) {
    const bool is_rating = problem.hazard == Hazard::kRating;
    layers.push_back({"greatest_speed", "Greatest speed", "m/s", &FinalCells::greatest_speed});
    layers.push_back({"greatest_hazard",
                      is_rating ? "Greatest hazard rating" : "Greatest depth times speed",
                      is_rating ? "1" : "m2/s", &FinalCells::greatest_hazard});
  }
  if (problem.records.peak_time)
    layers.push_back(
        {"peak_time", "Time of the greatest depth", "s", &FinalCells::peak_time, kMoment});
  if (problem.records.time_flooded)
    layers.push_back({"time_flooded", "Time spent flooded", "s", &FinalCells::time_flooded});
  if (problem.records.greatest_level)
    layers.push_back(
        {"greatest_level", "Greatest water level", "m",
         problem.records.peak_height ? &FinalCells::peak_height : &FinalCells::greatest_depth,
         kLevel});
  return layers;
}

std::vector<Layer> all_layers() {
  return layers_of({.hazard = Hazard::kProduct,
                    .records = {.greatest_level = true, .peak_time = true, .time_flooded = true}});
}

std::vector<Layer> state_layers_of(const Problem& problem) {
  std::vector<Layer> layers = layers_of(problem);
  std::erase_if(layers, [](const Layer& layer) { return layer.kind == kLevel; });
  layers.front().name = "depth";
  layers.push_back({"east_flow", "Flow through a cell's east face", "m2/s", &FinalCells::east});
  layers.push_back({"south_flow", "Flow through a cell's south face", "m2/s", &FinalCells::south});
  layers.push_back(
      {"east_velocity", "Velocity at the east face", "m/s", &FinalCells::east_velocity});
  layers.push_back(
      {"south_velocity", "Velocity at the south face", "m/s", &FinalCells::south_velocity});
  layers.push_back({kGroundLayer, "Height of the ground", "m", &FinalCells::bed, kHeight});
  if (!problem.breaches.empty())
    layers.push_back({kBreachedLayer, "Height of the ground with its breaches", "m",
                      &FinalCells::breached_bed, kHeight});
  if (problem.records.peak_height)
    layers.push_back(
        {kPeakHeightLayer, "Greatest level above the ground", "m", &FinalCells::peak_height});
  return layers;
}

void copy_layer(const FinalCells& cells, const Layer& layer, const Scenario& scenario,
                const Plane<float>& values) {
  const float least_depth =
      layer.kind == kMoment || layer.kind == kLevel ? scenario.problem.arrival_depth : 0;
  const float datum =
      layer.kind == kHeight || layer.kind == kLevel ? static_cast<float>(scenario.datum) : 0;
  const auto [top, left, bottom, right] = cells.window();
  for (Index row = top; row < bottom; ++row) {
    const float* const beds = cells.bed.at(row, left);
    const float* const peaks = cells.greatest_depth.at(row, left);
    const float* from = (cells.*layer.member).at(row, left);
    float* const to = values.at(row, left);
    if (layer.kind == kLevel) {
      // A job that an earlier release began has only the depths in its breaches.
      const bool is_breached = cells.breached_bed.data && layer.member != &FinalCells::peak_height;
      const FinalCells::Values& bed = is_breached ? cells.breached_bed : cells.bed;
      std::transform(from, from + (right - left), bed.at(row, left), to, std::plus());
      from = to;
    }
    // Two loops, as the compiler makes no vectors of a sum under a condition.
    for (Index at = 0; at < right - left; ++at) to[at] = from[at] + datum;
    for (Index at = 0; at < right - left; ++at) {
      const float value = to[at];
      const bool is_wall = beds[at] == kWall;
      const bool is_unreached = peaks[at] < least_depth;
      to[at] = is_wall || is_unreached ? kNoData : value;
    }
  }
}

}  // namespace flood
