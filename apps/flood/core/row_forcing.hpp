#pragma once

#include <span>
#include <vector>

#include "core/clock.hpp"
#include "core/ground.hpp"
#include "core/region.hpp"
#include "core/volume.hpp"

namespace flood {

// Inflows, rain, outflows and held levels over one block, applied in that order after the water has
// moved. Each looks at one cell's depth alone, so none widens a step's reach.
class RowForcing {
 public:
  // `ground` covers with_halo(block). Volumes are counted in `owned` only.
  RowForcing(const Problem& problem, const Ground& ground, const Window& block,
             const Window& owned);

  // What the sources do in one tick.
  struct Dose {
    float continuity = 0;        // dt / dx
    std::vector<float> amounts;  // for each source: the depth that it adds, or its level
  };
  Dose dose(const Tick& tick) const;

  // Calls `action(span)` for the cells of a row that the dose may change.
  template <class Action>
  void for_each_forced(const Dose& dose, Index row, Action action) const {
    for (const Run& run : runs_[row - block_.top]) {
      if (acts(dose, run)) action(run.span);
    }
  }

  void apply(const Dose& dose, const Plane<float>& depth, Index row, Span span);

  // What was moved since the last call.
  Volumes take_volumes();

 private:
  enum class Kind { kInflow, kRain, kOutflow, kLevel };

  struct Source {
    Kind kind;
    const Series* series = nullptr;
    double area = 1;             // that the series is spread over
    std::vector<double> totals;  // the series' integral from 0 to each of its times
    Edge edge{};                 // of an outflow

    double depth_until(double time) const;
  };

  // Cells of one row, none of them a wall.
  struct Run {
    Span span;
    std::size_t source = 0;
  };

  bool acts(const Dose& dose, const Run& run) const {
    const Kind kind = sources_[run.source].kind;
    return dose.amounts[run.source] > 0 || kind == Kind::kOutflow || kind == Kind::kLevel;
  }
  void add_supply(Kind kind, const Series& series, double area, std::span<const Window> cells);
  void add_level(const Level& level);
  void add_runs(const Window& window, const Plane<const float>& mask = {});
  float drained(const Source& outflow, float continuity, float depth, Index row,
                Index column) const;

  const Problem& problem_;
  const Ground& ground_;
  Window block_;
  Window owned_;
  std::vector<Source> sources_;
  std::vector<std::vector<Run>> runs_;  // for each row of the block, in the order of their sources
  Volumes moved_;
};

}  // namespace flood
