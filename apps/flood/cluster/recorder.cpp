#include "cluster/recorder.hpp"

#include <bit>

#include "cluster/result_writer.hpp"
#include "cluster/strip.hpp"

namespace flood {
namespace {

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
  const Index limb_count = kLimbsPerAccount * static_cast<Index>(report_count(problem_));
  const auto totals = job.array<std::int64_t>("total accounts", {limb_count});
  const auto all_entries = job.list<GaugeEntry>("all gauge entries");

  for (const polder::Step& step : job.once()) {
    std::vector<std::int64_t> limbs;
    for (const Account& account : std::span(step.read(accounts_).row(), report_count(problem_))) {
      append_limbs(account, limbs);
    }
    step.add(totals, step.bounds(totals), limbs);
    step.all_gather(all_entries, step.get(gauge_entries_));
    strip.arrive_without_borders(step);
  }

  const auto fill = [&](const polder::Step& step, const Plane<FinalCell>& cells) {
    const Window& window = cells.window;
    const std::vector<float> beds = read_field(problem_.bed, problem_.grid(), window, kWall);
    const Water water = strip.water(step);
    const Peaks peak = peaks(step, {});
    auto bed = beds.begin();
    for (Index row = window.top; row < window.bottom; ++row) {
      for (Index column = window.left; column < window.right; ++column) {
        *cells.at(row, column) = {*bed++, *water.depth.at(row, column),
                                  *peak.greatest_depth.at(row, column),
                                  *peak.arrival_time.at(row, column)};
      }
    }
  };
  const auto reports = [&](const polder::Step& step) {
    return make_reports(problem_, accounts_of(step.get_box(totals, step.bounds(totals))),
                        step.get(all_entries));
  };
  write_results(job, *open(), owned_, fill, reports,
                [&](const polder::Step& step) { strip.arrive_without_borders(step); });
}

}  // namespace flood
