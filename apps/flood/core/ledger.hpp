#pragma once

#include <map>
#include <span>
#include <vector>

#include "core/ground.hpp"
#include "core/structure_meters.hpp"

namespace flood {

// What is measured for reports, as integers. So the ledgers of windows that tile the grid add up
// exactly, in any order. Of the amounts for a gauge's peak or warning, the greatest counts instead.
class Ledger {
 public:
  // A plain value with no padding, so that it can be saved and sent.
  struct Entry {
    Volume amount = 0;
    Index period = 0;  // the count of steps before it, by which it can be taken back
    std::uint32_t report = 0;
    std::uint32_t item = 0;

    bool is_reading() const;  // of the water as it stood, rather than of what has moved
  };

  // For the steps since the report before.
  void add_moved(std::size_t report, const Volumes& moved);

  void add_stored(std::size_t report, Volume stored);
  void add_gauge(std::size_t report, std::size_t gauge, const GaugeReading& reading);
  // Of any step that leaves the gauge wet, and of one that leaves it at its warning level.
  void add_level(std::size_t gauge, float level, double time);
  void add_warning(std::size_t gauge, double time);

  // The stored water, the gauges, the lines and the structures in a window.
  void add_readings(std::size_t report, const Problem& problem, const StructureMeters& meters,
                    const GroundView& intact, const WaterView& water, const Nodes& nodes,
                    const Window& window);

  void add(const Ledger& other);
  bool empty() const { return amounts_.empty(); }

  std::vector<Entry> entries(Index period = 0) const;

 private:
  void add(std::size_t report, std::size_t item, Volume amount);

  std::map<std::pair<std::uint32_t, std::uint32_t>, Volume> amounts_;  // by report and item
};

// In order, with one entry for each period, report and item.
std::vector<Ledger::Entry> summed(std::vector<Ledger::Entry> entries);

// The first `count` reports. The entries may be in any order. Throws InputError if water has been
// made or lost.
std::vector<Report> make_reports(const Problem& problem, std::span<const Ledger::Entry> entries,
                                 std::size_t count);

std::vector<Warning> warnings_in(const Problem& problem, std::span<const Ledger::Entry> entries,
                                 std::span<const Report> reports);

}  // namespace flood
