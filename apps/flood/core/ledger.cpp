#include "core/ledger.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "core/cell_loops.hpp"
#include "core/clock.hpp"
#include "core/face_flow.hpp"
#include "core/gauge_speed.hpp"

namespace flood {
namespace {

// The items are each of the Volumes, the stored water, each gauge, each line, and the structures'
// amounts. Only one window has a gauge, so its amount can be the bits of its reading.
using EachVolume = std::array<Volume, sizeof(Volumes) / sizeof(Volume)>;
constexpr std::size_t kStored = std::tuple_size_v<EachVolume>;
constexpr std::size_t kFirstGauge = kStored + 1;
// Far beyond those, and all under report 0, each gauge has an item for its peak and its warning.
constexpr std::size_t kFirstGreatest = 1U << 31;

std::size_t peak_item(std::size_t gauge) { return kFirstGreatest + 2 * gauge; }
std::size_t warning_item(std::size_t gauge) { return peak_item(gauge) + 1; }

void combine(std::size_t item, Volume& total, Volume more) {
  total = item < kFirstGreatest ? total + more : std::max(total, more);
}

// An earlier time makes a greater amount, and a higher level a far greater one.
constexpr std::uint32_t kSign = 1U << 31;

Volume amount_of(float level, double time) {
  const auto bits = std::bit_cast<std::uint32_t>(level);
  return Volume{(bits & kSign) != 0 ? ~bits : bits | kSign} << 64 |
         ~std::bit_cast<std::uint64_t>(time);
}

double time_in(Volume amount) { return std::bit_cast<double>(~static_cast<std::uint64_t>(amount)); }

float level_in(Volume amount) {
  const auto bits = static_cast<std::uint32_t>(amount >> 64);
  return std::bit_cast<float>((bits & kSign) != 0 ? bits ^ kSign : ~bits);
}

// Rounding makes under a millionth. An earlier run's error is not this one's.
void check_balance(const Problem& problem, std::span<const Report> reports) {
  constexpr double kMostError = 1e-3;
  const Balance& last = reports.back().balance;
  double water = last.inflow + last.rain + std::abs(last.level);
  for (const Report& report : reports) water = std::max(water, report.balance.stored);
  // What flows from one level to another shows in no column, but is rounded all the same.
  constexpr double kCellsPassed = 1e4;  // at 1 m/s, for as much again
  if (!problem.levels.empty())
    water *= 1 + (reports.back().time - problem.start_time) / problem.cell_size / kCellsPassed;
  const double error = last.error() - reports.front().balance.error();
  if (std::abs(error) <= kMostError * water) return;
  throw InputError(fmt::format(
      "the water balance does not close: by {:.12g} s the model has {} {:.4g} of {:.4g} m3, so its "
      "results would be wrong. This is a fault in the model. Please report it with the scenario",
      reports.back().time, error > 0 ? "made" : "lost", std::abs(error), water));
}

Volume flow_through(const Line& line, const WaterView& water, const Window& window) {
  Volume total = 0;
  if ((line.bounds & window).empty()) return total;
  for (const CellFace& face : line.faces) total += flow_through(face, water, window);
  return total;
}

// If the problem records the gauges' speeds, their faces lie between the gauges and the lines.
std::size_t items_of_gauges(const Problem& problem) {
  return problem.gauges.size() * (problem.records.gauge_speed ? 1 + GaugeFaces().size() : 1);
}

std::size_t first_face(const Problem& problem, std::size_t gauge) {
  return kFirstGauge + problem.gauges.size() + gauge * GaugeFaces().size();
}

std::size_t first_of_structures(const Problem& problem) {
  return kFirstGauge + items_of_gauges(problem) + problem.lines.size();
}

// `amounts` is by item. `totals` are those of the report before.
Report make_report(const Problem& problem, std::size_t number, std::span<const Volume> amounts,
                   Totals totals) {
  const std::span<const Volume> of_structures = amounts.subspan(first_of_structures(problem));
  const Volume in_pipes = StructureMeters::in_pipes(of_structures);
  // Water by which an earlier state was edited counts as having been there from the beginning.
  if (number == 0) totals.initial += amounts[kStored] + in_pipes - totals.stored;
  totals.stored = amounts[kStored] + in_pipes;
  EachVolume moved;
  std::copy_n(amounts.begin(), moved.size(), moved.begin());
  totals.moved += std::bit_cast<Volumes>(moved);

  const auto volume = [&](Volume value) { return cubic_metres(value, problem.cell_size); };
  Report report{.time = report_time(problem, number),
                .balance = {.initial = volume(totals.initial),
                            .stored = volume(totals.stored),
                            .inflow = volume(totals.moved.inflow),
                            .rain = volume(totals.moved.rain),
                            .level = volume(totals.moved.level),
                            .outflow = volume(totals.moved.outflow),
                            .infiltration = volume(totals.moved.infiltration),
                            .in_pipes = volume(in_pipes)},
                .totals = totals,
                .structures = StructureMeters::readings(problem, of_structures)};
  for (const Volume bits : amounts.subspan(kFirstGauge, problem.gauges.size())) {
    report.gauges.push_back(std::bit_cast<GaugeReading>(static_cast<std::uint64_t>(bits)));
  }
  for (std::size_t gauge = 0; problem.records.gauge_speed && gauge < report.gauges.size();
       ++gauge) {
    const Volume* const faces = &amounts[first_face(problem, gauge)];
    report.speeds.push_back(
        speed_of({faces[0], faces[1]}, report.gauges[gauge].depth, problem.dry_depth));
  }
  for (const Volume flow : amounts.first(first_of_structures(problem)).last(problem.lines.size())) {
    report.discharges.push_back(discharge_of(flow, problem.cell_size));
  }
  return report;
}

}  // namespace

bool Ledger::Entry::is_reading() const { return item >= kStored && item < kFirstGreatest; }

void Ledger::add(std::size_t report, std::size_t item, Volume amount) {
  if (amount != 0) combine(item, amounts_[{report, item}], amount);
}

void Ledger::add_moved(std::size_t report, const Volumes& moved) {
  std::size_t item = 0;
  for (const Volume volume : std::bit_cast<EachVolume>(moved)) add(report, item++, volume);
}

void Ledger::add_stored(std::size_t report, Volume stored) { add(report, kStored, stored); }

void Ledger::add_gauge(std::size_t report, std::size_t gauge, const GaugeReading& reading) {
  add(report, kFirstGauge + gauge, std::bit_cast<std::uint64_t>(reading));
}

void Ledger::add_level(std::size_t gauge, float level, double time) {
  add(0, peak_item(gauge), amount_of(level, time));
}

void Ledger::add_warning(std::size_t gauge, double time) {
  add(0, warning_item(gauge), amount_of(0, time));
}

void Ledger::add_readings(std::size_t report, const Problem& problem, const StructureMeters& meters,
                          const GroundView& intact, const WaterView& water, const Nodes& nodes,
                          const Window& window) {
  const double time = report_time(problem, report);
  const GroundView ground = meters.breaches().lowered(intact, nodes, time, window);
  add_stored(report, kernel::stored_in(water.depth, window));
  for (std::size_t gauge = 0; gauge < problem.gauges.size(); ++gauge) {
    if (problem.records.gauge_speed) {
      std::size_t item = first_face(problem, gauge);
      for (const Volume faces : faces_in(window, problem.gauges[gauge], water))
        add(report, item++, faces);
    }
    const auto& [name, row, column, warning_level] = problem.gauges[gauge];
    if (!window.contains(row, column)) continue;
    const float depth = *water.depth.at(row, column);
    add_gauge(report, gauge, {depth, *ground.bed.at(row, column) + depth});
  }
  std::size_t item = kFirstGauge + items_of_gauges(problem);
  for (const Line& line : problem.lines) add(report, item++, flow_through(line, water, window));
  meters.measure(time, ground, water, nodes, window,
                 [&](std::size_t amount, Volume more) { add(report, item + amount, more); });
}

void Ledger::add(const Ledger& other) {
  for (const auto& [place, amount] : other.amounts_) combine(place.second, amounts_[place], amount);
}

std::vector<Ledger::Entry> Ledger::entries(Index period) const {
  std::vector<Entry> entries;
  for (const auto& [place, amount] : amounts_) {
    entries.push_back({amount, period, place.first, place.second});
  }
  return entries;
}

std::vector<Ledger::Entry> summed(std::vector<Ledger::Entry> entries) {
  const auto place = [](const Ledger::Entry& entry) {
    return std::tuple(entry.period, entry.report, entry.item);
  };
  std::ranges::stable_sort(entries, {}, place);
  std::vector<Ledger::Entry> sums;
  for (const Ledger::Entry& entry : entries) {
    if (!sums.empty() && place(sums.back()) == place(entry)) {
      combine(entry.item, sums.back().amount, entry.amount);
    } else {
      sums.push_back(entry);
    }
  }
  std::erase_if(sums, [](const Ledger::Entry& sum) { return sum.amount == 0; });
  return sums;
}

std::vector<Report> make_reports(const Problem& problem, std::span<const Ledger::Entry> entries,
                                 std::size_t count) {
  const std::size_t items =
      first_of_structures(problem) + StructureMeters::kAmountsOfEach * problem.structure_count();
  std::vector<Volume> amounts(count * items);
  for (const Ledger::Entry& entry : entries) {
    if (entry.report < count && entry.item < kFirstGreatest)
      amounts[entry.report * items + entry.item] += entry.amount;
  }
  std::vector<Report> reports;
  for (std::size_t number = 0; number < count; ++number) {
    reports.push_back(make_report(problem, number, {&amounts[number * items], items},
                                  number == 0 ? problem.earlier.totals : reports.back().totals));
  }
  if (count > 0) check_balance(problem, reports);
  return reports;
}

// The reports count too, since they are all that a save of 0.4.0 or earlier has of its steps.
std::vector<Warning> warnings_in(const Problem& problem, std::span<const Ledger::Entry> entries,
                                 std::span<const Report> reports) {
  std::map<std::size_t, Volume> greatest;
  const auto raise = [&](std::size_t item, Volume amount) {
    combine(item, greatest[item], amount);
  };
  for (const Ledger::Entry& entry : entries) {
    if (entry.item >= kFirstGreatest) raise(entry.item, entry.amount);
  }
  std::vector<Warning> warnings;
  for (std::size_t gauge = 0; gauge < problem.gauges.size(); ++gauge) {
    const std::optional<double> warning_level = problem.gauges[gauge].warning_level;
    if (!warning_level) continue;
    for (const auto& [then, time, greatest_level, peak_time] : problem.earlier.warnings) {
      const Gauge& now = problem.gauges[gauge];
      if (then.row != now.row || then.column != now.column || then.warning_level != warning_level)
        continue;
      raise(peak_item(gauge), amount_of(greatest_level, peak_time));
      raise(warning_item(gauge), amount_of(0, time));
    }
    for (const Report& report : reports) {
      const GaugeReading& reading = report.gauges[gauge];
      if (!reading.is_wet() || reading.level < *warning_level) continue;
      raise(peak_item(gauge), amount_of(reading.level, report.time));
      raise(warning_item(gauge), amount_of(0, report.time));
    }
    if (!greatest.contains(warning_item(gauge))) continue;
    const Volume peak = greatest[peak_item(gauge)];
    warnings.push_back(
        {gauge, time_in(greatest[warning_item(gauge)]), level_in(peak), time_in(peak)});
  }
  return warnings;
}

}  // namespace flood
