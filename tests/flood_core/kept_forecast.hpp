// A forecast of a job whose results stay in memory.
#pragma once

#include "cluster/forecast.hpp"
#include "kept_results.hpp"

namespace flood {

// Every number that is handed over.
inline std::vector<double> numbers_of(const Kept& kept) {
  std::vector<double> all;
  for (const auto& [time, gauges, sums, discharges, totals, structures, speeds] : kept.reports) {
    all.insert(all.end(), speeds.begin(), speeds.end());
    all.insert(all.end(), {time, sums.stored, sums.inflow, sums.rain, sums.level, sums.outflow,
                           sums.infiltration});
    all.insert(all.end(), discharges.begin(), discharges.end());
    for (const GaugeReading& gauge : gauges) all.insert(all.end(), {gauge.depth, gauge.level});
    for (const auto& [discharge, volume, opened] : structures)
      all.insert(all.end(), {discharge, volume.value_or(-1), opened.value_or(-1)});
  }
  for (const FinalCell& cell : kept.cells) {
    all.insert(all.end(), {cell.bed, cell.depth, cell.greatest_depth, cell.arrival_time,
                           cell.greatest_speed, cell.greatest_hazard});
  }
  return all;
}

inline Commission commission(const Problem& problem, std::optional<Index> every, Kept& kept) {
  return {.problem = [&]() -> const Problem& { return problem; },
          .is_read_from_files = true,
          .exchange_every = every,
          .open_results = [&] { return std::make_unique<KeptResults>(problem, kept); }};
}

class KeptBulletins final : public Bulletins {
 public:
  KeptBulletins(const Problem& problem, Kept& kept, std::function<void(const Tables&)> see = {})
      : results_(problem, kept), see_(std::move(see)) {}

  void take_over() override {}
  std::vector<FeedRow> shown_forcing(bool /*has_begun*/) const override { return {}; }
  void show_forcing(std::span<const FeedRow>) override {}
  void show(const Tables& tables) override {
    if (see_) see_(tables);
  }
  const Results& results() const override { return results_; }

 private:
  KeptResults results_;
  std::function<void(const Tables&)> see_;
};

}  // namespace flood
