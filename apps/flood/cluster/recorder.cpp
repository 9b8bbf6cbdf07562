#include "cluster/recorder.hpp"

#include <bit>
#include <utility>

#include "cluster/result_writer.hpp"
#include "core/kernel.hpp"

namespace flood {
namespace {

// Workers add their accounts up in 64-bit integers, so each volume is split into two.
constexpr int kLowBits = 40;
using Volumes128 = std::array<Volume, sizeof(Account) / sizeof(Volume)>;
constexpr Index kLimbsPerAccount = 2 * std::tuple_size_v<Volumes128>;

std::vector<std::int64_t> limbs_of(const Account& account) {
  std::vector<std::int64_t> limbs;
  for (const Volume volume : std::bit_cast<Volumes128>(account)) {
    limbs.push_back(static_cast<std::int64_t>(volume >> kLowBits));
    limbs.push_back(static_cast<std::int64_t>(volume & ((Volume{1} << kLowBits) - 1)));
  }
  return limbs;
}

std::vector<Account> accounts_of(const std::vector<std::int64_t>& limbs) {
  std::vector<Account> accounts;
  for (auto limb = limbs.begin(); limb != limbs.end();) {
    Volumes128 volumes;
    for (Volume& volume : volumes) {
      volume = (Volume{limb[0]} << kLowBits) + limb[1];
      limb += 2;
    }
    accounts.push_back(std::bit_cast<Account>(volumes));
  }
  return accounts;
}

}  // namespace

Recorder::Recorder(polder::Job& job, const Problem& problem, const Fields& fields)
    : problem_(problem),
      fields_(fields),
      bookings_(job.list<Booking>("bookings")),
      gauge_entries_(job.list<GaugeEntry>("gauge entries")),
      line_entries_(job.list<LineEntry>("line entries")) {}

void Recorder::record(const Slice& slice, const Plane<const float>& depth, const Tick& tick,
                      const Volumes& moved) {
  kernel::record_peaks(depth, fields_.peaks(slice), window_of(slice.owned()), problem_.dry_depth,
                       static_cast<float>(tick.end()));
  if (moved == Volumes{}) return;
  const std::scoped_lock lock(mutex_);
  new_accounts_[tick.report].moved += moved;
}

void Recorder::measure(const Slice& slice, const Tick& tick) {
  const Window owned = window_of(slice.owned());
  const WaterView water = fields_.water(slice);
  const Volume stored = stored_volume(water, owned);
  const std::vector<GaugeEntry> entries =
      read_gauges(problem_, fields_.ground(slice), water, owned, tick.report);
  const std::vector<LineEntry> flows = read_lines(problem_, water, owned, tick.report);
  const std::scoped_lock lock(mutex_);
  if (stored != 0) new_accounts_[tick.report].stored += stored;
  new_entries_.insert(new_entries_.end(), entries.begin(), entries.end());
  for (const auto& [report, line, flow] : flows) new_flows_[{report, line}] += flow;
}

void Recorder::settle(const polder::Step& step, Index steps) {
  for (const auto& [report, account] : std::exchange(new_accounts_, {})) {
    step.append(bookings_, Booking{account, report, steps});
  }
  // The threads' order must not reach the state.
  std::ranges::sort(new_entries_, {},
                    [](const GaugeEntry& entry) { return std::pair(entry.report, entry.gauge); });
  step.append(gauge_entries_, std::exchange(new_entries_, {}));
  for (const auto& [at, flow] : std::exchange(new_flows_, {})) {
    if (flow != 0) step.append(line_entries_, LineEntry{at.first, at.second, flow});
  }
}

void Recorder::adopt(const polder::Step& step, std::span<const Account> accounts,
                     std::span<const GaugeEntry> entries) {
  for (std::size_t report = 0; report < accounts.size(); ++report) {
    const Account& account = accounts[report];
    if (account.stored != 0 || account.moved != Volumes{}) new_accounts_[report] = account;
  }
  new_entries_.assign(entries.begin(), entries.end());
  settle(step, -1);
}

void Recorder::go_back(const polder::Step& step, const Clock& clock) const {
  std::vector<Booking> bookings = step.get(bookings_);
  std::erase_if(bookings,
                [&](const Booking& booking) { return booking.after_steps >= clock.steps(); });
  step.set(bookings_, bookings);
  const auto forget_in = [&](auto list) {
    auto entries = step.get(list);
    std::erase_if(entries, [&](const auto& entry) { return entry.report >= clock.next_report(); });
    step.set(list, entries);
  };
  forget_in(gauge_entries_);
  forget_in(line_entries_);
}

// Open arrays make every boundary wait for the whole job, so these are declared only now.
void Recorder::deliver(polder::Job& job, const Results& results) const {
  const std::vector<Window> boxes = fields_.gather_boxes(job);
  const Index limb_count = kLimbsPerAccount * static_cast<Index>(report_count(problem_));
  const auto totals = job.array<std::int64_t>("total accounts", {limb_count});
  const auto all_entries = job.list<GaugeEntry>("all gauge entries");
  const auto all_line_entries = job.list<LineEntry>("all line entries");
  for (const polder::Step& step : job.once()) {
    if (const std::vector<Booking> bookings = step.get(bookings_); !bookings.empty()) {
      std::vector<std::int64_t> limbs(limb_count);
      for (const Booking& booking : bookings) {
        auto total = limbs.begin() + kLimbsPerAccount * static_cast<Index>(booking.report);
        for (const std::int64_t limb : limbs_of(booking.account)) *total++ += limb;
      }
      step.add(totals, step.bounds(totals), limbs);
    }
    step.all_gather(all_entries, step.get(gauge_entries_));
    if (!problem_.lines.empty()) step.all_gather(all_line_entries, step.get(line_entries_));
  }

  const auto fill = [&](const polder::Step& step, const Plane<FinalCell>& cells) {
    const Slice own = fields_.stencil().own(step);
    const Plane<const float> bed = fields_.ground(own).bed;
    const Plane<const float> depth = fields_.water(own).depth;
    const Peaks peaks = fields_.peaks(own);
    for_each_cell(cells.window, [&](Index row, Index column) {
      *cells.at(row, column) = {*bed.at(row, column), *depth.at(row, column),
                                *peaks.greatest_depth.at(row, column),
                                *peaks.arrival_time.at(row, column)};
    });
    if (problem_.hazard == Hazard::kNone) return;
    const HazardPeaks hazards = fields_.hazard_peaks(own);
    for_each_cell(cells.window, [&](Index row, Index column) {
      cells.at(row, column)->greatest_speed = *hazards.speed.at(row, column);
      cells.at(row, column)->greatest_hazard = *hazards.hazard.at(row, column);
    });
  };
  const auto reports = [&](const polder::Step& step) {
    return make_reports(problem_, accounts_of(step.get_box(totals, step.bounds(totals))),
                        step.get(all_entries), step.get(all_line_entries));
  };
  write_results(job, results, boxes, fill, reports);
}

}  // namespace flood
