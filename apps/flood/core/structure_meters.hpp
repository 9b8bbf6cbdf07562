#pragma once

#include <future>

#include "core/results.hpp"
#include "core/structures.hpp"

namespace flood {

// Measures the structures for reports: first the levees, then the pipes, then the breaches. Its
// amounts are integers, so those of windows that tile the grid add up exactly.
class StructureMeters {
 public:
  static constexpr std::size_t kAmountsOfEach = 3;

  explicit StructureMeters(const Problem& problem);

  const Breaches& breaches() const { return structures_.breaches; }

  // Calls `add(which amount, more)` for a window's water at some time. Any thread may.
  void measure(double time, const GroundView& ground, const WaterView& water, const Nodes& nodes,
               const Window& window, const std::function<void(std::size_t, Volume)>& add) const;

  // From all amounts. What is in the pipes is added to the stored water.
  static Volume in_pipes(std::span<const Volume> amounts);
  static std::vector<StructureReading> readings(const Problem& problem,
                                                std::span<const Volume> amounts);

 private:
  const Problem& problem_;
  Structures structures_;
  // Of the ground that each breach lowers, if it cuts no levee. Only a worker that is near reads
  // it.
  std::vector<std::shared_future<std::vector<CellFace>>> rims_;
};

}  // namespace flood
