#include "cluster/recorder.hpp"

#include <bit>

#include "cluster/strip.hpp"

namespace flood {
namespace {

constexpr Index kBandCells = 1 << 21;  // bounds rank 0's memory

struct FinalCell {
  float depth = 0;
  float greatest_depth = 0;
  float arrival_time = 0;
};

// Workers add their accounts up in 64-bit integers, so each volume is split into two.
constexpr int kLowBits = 40;
using Volumes128 = std::array<Volume, sizeof(Account) / sizeof(Volume)>;
constexpr Index kLimbsPerAccount = 2 * std::tuple_size_v<Volumes128>;

void append_limbs(const Account& account, std::vector<std::int64_t>& limbs) {
  for (const Volume volume : std::bit_cast<Volumes128>(account)) {
    limbs.push_back(static_cast<std::int64_t>(volume >> kLowBits));
    limbs.push_back(static_cast<std::int64_t>(volume & ((Volume{1} << kLowBits) - 1)));
  }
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

// `cells` holds each rank's own cells in its tile, row by row.
void write_band(const polder::Step& step, const Problem& problem, polder::Array<FinalCell> cells,
                std::span<const Window> owned, const Window& band, Results& results) {
  std::vector<float> depth(band.size());
  std::vector<float> greatest(band.size());
  std::vector<float> arrival(band.size());
  for (int rank = 0; rank < step.ranks(); ++rank) {
    const Window part = owned[rank] & band;
    if (part.empty()) continue;
    const Index first =
        step.tile(cells, rank).begin[0] + (part.top - owned[rank].top) * part.columns();
    const std::vector<FinalCell> values = step.get_box(cells, {first, first + part.size()});
    auto value = values.begin();
    for (Index row = part.top; row < part.bottom; ++row) {
      for (Index column = part.left; column < part.right; ++column, ++value) {
        const Index at = (row - band.top) * band.columns() + column;
        depth[at] = value->depth;
        greatest[at] = value->greatest_depth;
        arrival[at] = value->greatest_depth >= problem.dry_depth ? value->arrival_time : kNever;
      }
    }
  }
  const std::vector<float> bed = read_field(problem.bed, problem.grid(), band, kWall);
  results.write_band({band, bed, depth, greatest, arrival});
}

void write_cells(const polder::Step& step, const Problem& problem, polder::Array<FinalCell> cells,
                 std::span<const Window> owned, Results& results) {
  const Index band_rows = kBandCells / problem.columns + 1;
  for (Index top = 0; top < problem.rows; top += band_rows) {
    const Window band = problem.grid().rows_between(top, top + band_rows);
    write_band(step, problem, cells, owned, band, results);
  }
}

void pack(const Water& water, const Peaks& peaks, const Window& owned, FinalCell* cell) {
  for (Index row = owned.top; row < owned.bottom; ++row) {
    for (Index column = owned.left; column < owned.right; ++column) {
      *cell++ = {*water.depth.at(row, column), *peaks.greatest_depth.at(row, column),
                 *peaks.arrival_time.at(row, column)};
    }
  }
}

}  // namespace

Recorder::Recorder(polder::Job& job, const Problem& problem, const std::vector<PodPlan>& pods)
    : problem_(problem),
      peaks_(job, "peaks", 2, [&](int pod, int worker) { return pods[pod].owned_by(worker); }),
      gauge_entries_(job.list<GaugeEntry>("gauge entries")),
      account_at_start_(job.state<Account>("account at the period's start")) {
  if (!problem.time_step) {
    peaks_at_start_.emplace(job, "peaks at the period's start", 2,
                            [&](int pod, int worker) { return pods[pod].owned_by(worker); });
  }
  for (const PodPlan& pod : pods) {
    for (int worker = 0; worker < job.pod().size(); ++worker)
      owned_.push_back(pod.owned_by(worker));
  }
  const std::vector<Index> reports(job.ranks(), static_cast<Index>(report_count(problem)));
  accounts_ =
      job.array<Account>("accounts", tiles_of(reports), {.access = polder::Access::kClosed});
}

Peaks Recorder::peaks(const polder::Step& step, std::span<const Window> changed) const {
  const std::vector<Plane<float>> planes = peaks_.update(step, changed);
  return {planes[0], planes[1]};
}

void Recorder::record(const polder::Step& step, Stepper& stepper, const Water& water,
                      const Tick& tick, const Region& region) const {
  const Index at = step.tile(accounts_).begin[0] + static_cast<Index>(tick.report);
  Account& account = step.update(accounts_, polder::Box<1>{at, at + 1})(at);
  account.moved += stepper.forcing().take_volumes();
  if (!tick.ends_report) return;
  account.stored += stored_volume(water, region);
  step.append(gauge_entries_, read_gauges(problem_, stepper.ground(), water, region, tick.report));
}

void Recorder::keep_start(const polder::Step& step, std::size_t next_report) const {
  peaks_.copy_to(step, *peaks_at_start_);
  step.set(account_at_start_, step.read(accounts_).row()[next_report]);
}

void Recorder::go_back(const polder::Step& step, std::size_t next_report) const {
  peaks_at_start_->copy_to(step, peaks_);
  const std::span accounts(step.update(accounts_).row(), report_count(problem_));
  std::ranges::fill(accounts.subspan(next_report), Account{});
  accounts[next_report] = step.get(account_at_start_);
  std::vector<GaugeEntry> entries = step.get(gauge_entries_);
  std::erase_if(entries, [&](const GaugeEntry& entry) { return entry.report >= next_report; });
  step.set(gauge_entries_, entries);
}

// Open arrays make every boundary wait for the whole job, so these are declared only now.
void Recorder::deliver(polder::Job& job, const Strip& strip, const OpenResults& open) const {
  std::vector<Index> sizes;
  for (const Window& window : owned_) sizes.push_back(static_cast<Index>(window.size()));
  const auto cells = job.array<FinalCell>("final cells", tiles_of(sizes));
  const Index limb_count = kLimbsPerAccount * static_cast<Index>(report_count(problem_));
  const auto totals = job.array<std::int64_t>("total accounts", {limb_count});
  const auto all_entries = job.list<GaugeEntry>("all gauge entries");

  for (const polder::Step& step : job.once()) {
    const Window& owned = owned_[step.rank()];
    if (!owned.empty()) pack(strip.water(step), peaks(step, {}), owned, step.update(cells).row());
    std::vector<std::int64_t> limbs;
    for (const Account& account : std::span(step.read(accounts_).row(), report_count(problem_))) {
      append_limbs(account, limbs);
    }
    step.add(totals, step.bounds(totals), limbs);
    step.all_gather(all_entries, step.get(gauge_entries_));
    strip.arrive_without_borders(step);
  }

  // One superstep, so that a rollback starts the files again from their beginning.
  for (const polder::Step& step : job.once()) {
    if (step.rank() == 0) {
      const std::unique_ptr<Results> results = open();
      const std::vector<Account> accounts = accounts_of(step.get_box(totals, step.bounds(totals)));
      results->write_reports(make_reports(problem_, accounts, step.get(all_entries)));
      write_cells(step, problem_, cells, owned_, *results);
      results->finish();
    }
    strip.arrive_without_borders(step);
  }
}

}  // namespace flood
