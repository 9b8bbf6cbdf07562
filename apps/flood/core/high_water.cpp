#include "core/high_water.hpp"

namespace flood {

HighWater::HighWater(const Problem& problem) {
  std::vector<Watched> watched;
  for (std::size_t number = 0; number < problem.gauges.size(); ++number) {
    const Gauge& gauge = problem.gauges[number];
    if (gauge.warning_level)
      watched.push_back({gauge.row, gauge.column, number, *gauge.warning_level});
  }
  gauges_ = ByCell(std::move(watched));
}

Ledger HighWater::at_gauges(const Tick& tick, const Plane<const float>& bed,
                            const Plane<const float>& depth, const Window& cells) const {
  Ledger ledger;
  gauges_.for_each_in(cells, [&](const Watched& at) {
    const float water = *depth.at(at.row, at.column);
    const GaugeReading reading{water, *bed.at(at.row, at.column) + water};
    if (!reading.is_wet()) return;
    ledger.add_level(at.gauge, reading.level, tick.end());
    if (reading.level >= at.warning_level) ledger.add_warning(at.gauge, tick.end());
  });
  return ledger;
}

}  // namespace flood
