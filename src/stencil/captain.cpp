#include "stencil/captain.hpp"

#include <random>
#include <utility>

#include "model/codec.hpp"
#include "model/operations.hpp"
#include "stencil/sweep.hpp"
#include "stencil/timekeeper.hpp"

namespace polder::stencil {
namespace {

// Comes first in a save, after its size in 4 bytes. The cells follow as cargo.
struct SavedHeader {
  std::uint32_t version = 1;
  std::vector<Cuts::Cut> cuts;
  Census::Progress census;
  Box3 valid;
  POLDER_FIELDS(version, cuts, census, valid.begin.at, valid.end.at)
};

std::chrono::nanoseconds busy_time(const core::Effort& effort) {
  return effort.stepping + effort.packing + effort.planning;
}

}  // namespace

Captain::Captain(core::Worker& worker, const Grid& grid, const Teams& teams, const Rhythm& rhythm,
                 std::span<const core::FieldSpec> fields)
    : worker_(worker),
      grid_(grid),
      teams_(teams),
      team_(teams.team_of(worker.rank())),
      threads_(std::min(teams.size(team_), usable_cores())),
      cuts_(grid, teams),
      census_(grid, teams.count(), team_, rhythm.epoch_time()),
      canvas_(grid, fields, teams.count() > 1, threads_),
      rest_map_(grid),
      valid_(cuts_.box(team_)) {}

void Captain::hold(const Box3& cells) {
  const bool has_both_buffers = canvas_.hold(cells);
  rest_map_.cover(cells);
  if (!has_both_buffers) rest_map_.forget(cells);
}

core::RawSlice Captain::own() {
  if (!canvas_.is_laid_out()) hold(valid_);
  rest_map_.forget(valid_);
  core::RawSlice slice = canvas_.slice(cuts_.box(team_));
  slice.next = slice.now;
  return slice;
}

Report Captain::observe_report(core::StepId step) {
  const auto look = [&] {
    const Report report = make_report(grid_, cuts_.box(team_), rest_map_, meter_.speed());
    const Bytes bytes = core::bytes_of(report);
    return std::vector(bytes.begin(), bytes.end());
  };
  return load_unaligned<Report>(worker_.observe(step, look, sizeof(Report)).data());
}

// Within an epoch a pod lives on its own cells and its ring.
Captain::Exchange Captain::plan_exchange(const Leg& leg, const Leg& next,
                                         const Cuts& next_cuts) const {
  const bool among_pods = leg.rest_of_epoch == 0;
  const auto needed_by = [&](std::size_t team) {
    return grid_.origin_of(next_cuts.with_pod_ring(team, next.rest_of_epoch), next.steps);
  };
  const auto manifest = [&](std::size_t from, std::size_t to) {
    return Manifest{overlap(cuts_.with_pod_ring(from, leg.rest_of_epoch), needed_by(to)),
                    overlap(cuts_.box(from), next_cuts.box(to))};
  };
  Exchange exchange{.needed = needed_by(team_)};
  for (std::size_t other = 0; other < teams_.count(); ++other) {
    if (other == team_ || !(among_pods || teams_.pod(other) == teams_.pod(team_))) continue;
    const auto add = [&](Dealings& dealings, const Manifest& cells, bool has_reports) {
      if (cells.empty() && !(among_pods && has_reports)) return;
      dealings.teams.push_back(other);
      dealings.manifests.push_back(cells);
    };
    add(exchange.out, manifest(team_, other), !census_.reports_for(other).empty());
    add(exchange.in, manifest(other, team_), census_.bytes_from(other) > 0);
  }
  return exchange;
}

void Captain::take(core::StepId step, const Leg& leg, const Leg& next,
                   const core::RawRules& rules) {
  core::Effort& effort = worker_.effort();
  const std::chrono::nanoseconds busy_before = busy_time(effort);
  Timekeeper time(effort, threads_.count());
  const bool among_pods = leg.rest_of_epoch == 0;
  if (leg.steps == 0) own();  // the rules are new, and may see rest elsewhere

  std::vector<Box3> stirred;
  if (rules.prepare && !valid_.empty())
    stirred = rules.prepare(valid_, leg.first, leg.first + leg.steps);
  rest_map_.survey(canvas_, valid_, leg.steps, rules, stirred, threads_);
  Cuts next_cuts = cuts_;
  if (among_pods) census_.begin_exchange(next_cuts, [&] { return observe_report(step); });
  const Exchange exchange = plan_exchange(leg, next, next_cuts);

  const Box3 target = cuts_.with_pod_ring(team_, leg.rest_of_epoch);
  std::vector<Box3> awaited;
  for (const Manifest& cells : exchange.out.manifests) awaited.push_back(cells.stepped);
  Sweep sweep(grid_, canvas_, rest_map_, rules,
              {leg, target, clear_of(target, awaited), cuts_.box(team_)});
  time.book(effort.planning);

  time.step([&] { sweep.step_rim(threads_); });
  auto cargo = packer_.pack(canvas_, leg.steps, exchange.out.manifests, threads_);
  time.book(effort.packing);
  const auto dispatch = [&] {
    send(step, exchange.out, among_pods, std::move(cargo), exchange.in);
  };
  time.step([&] { sweep.step_core(threads_, [&] { time.step_aside(effort.packing, dispatch); }); });
  canvas_.pass(leg.steps);

  // A pod's ring comes back at each epoch, so its constants stay.
  const bool has_moved = next_cuts.box(team_) != cuts_.box(team_);
  if (has_moved || !canvas_.cells().covers(exchange.needed)) hold(exchange.needed);
  cuts_ = std::move(next_cuts);
  valid_ = exchange.needed;
  time.book(effort.planning);
  std::vector<Bytes> packets = worker_.end_swap(step);
  time.book(effort.waiting);
  receive(exchange.in, among_pods, std::move(packets));
  time.book(effort.packing);

  effort.useful_cells += sweep.useful_cells();
  effort.repeated_cells += sweep.repeated_cells();
  meter_.count(sweep.useful_cells(), busy_time(effort) - busy_before);
}

void Captain::send(core::StepId step, const Dealings& out, bool with_reports,
                   std::vector<std::vector<Bytes>> cargo, const Dealings& in) {
  std::vector<core::Packet> packets;
  for (std::size_t at = 0; at < out.teams.size(); ++at) {
    if (with_reports) cargo[at].push_back(census_.reports_for(out.teams[at]));
    packets.push_back({teams_.captain(out.teams[at]), std::move(cargo[at])});
  }
  std::vector<int> sources;
  for (const std::size_t team : in.teams) sources.push_back(teams_.captain(team));
  worker_.begin_swap(step, packets, sources);
}

void Captain::receive(const Dealings& in, bool with_reports, std::vector<Bytes> packets) {
  for (std::size_t at = 0; at < in.teams.size(); ++at) {
    const std::size_t report_bytes = with_reports ? census_.bytes_from(in.teams[at]) : 0;
    POLDER_ASSERT(packets[at].size() >= report_bytes);
    census_.receive(in.teams[at], packets[at].last(report_bytes));
    packets[at] = packets[at].first(packets[at].size() - report_bytes);
    rest_map_.forget(in.manifests[at].stepped);
  }
  if (with_reports) census_.end_exchange();
  unpack(canvas_, in.manifests, packets, threads_);
}

std::vector<Bytes> Captain::save(Packer& packer, std::string& header) {
  if (!canvas_.is_laid_out()) return {};
  const std::string fields =
      encode(SavedHeader{1, cuts_.cuts(), census_.progress(), valid_}).header;
  header = chars_in(core::bytes_of(static_cast<std::uint32_t>(fields.size())));
  header += fields;
  const Manifest cells{valid_, cuts_.box(team_)};
  std::vector<Bytes> parts = std::move(packer.pack(canvas_, 0, {&cells, 1}, threads_).front());
  parts.insert(parts.begin(), bytes_in(header));
  return parts;
}

void Captain::load(Bytes saved) {
  const auto size = load_unaligned<std::uint32_t>(saved.data());
  auto header = decode<SavedHeader>(chars_in(saved.subspan(sizeof size, size)));
  cuts_.restore(std::move(header.cuts));
  census_.progress() = std::move(header.census);
  valid_ = header.valid;
  hold(valid_);
  rest_map_.forget(valid_);
  const Manifest cells{valid_, cuts_.box(team_)};
  const Bytes cargo = saved.subspan(sizeof size + size);
  unpack(canvas_, {&cells, 1}, {&cargo, 1}, threads_);
}

std::uint64_t Captain::digest_of_sample(std::uint64_t seed) const {
  constexpr int kRows = 8;
  constexpr Index kMostColumns = 1024;
  const Box3& box = cuts_.box(team_);
  if (!canvas_.is_laid_out() || box.empty()) return 0;
  const core::RawSlice cells = canvas_.slice(box);
  const Index columns = std::min(box.extent(2), kMostColumns);
  std::mt19937_64 random(seed);
  const auto draw = [&](Index choices) { return static_cast<Index>(random() % choices); };
  std::uint64_t sum = 0;
  for (int row = 0; row < kRows; ++row) {
    const Point3 first{draw(box.extent(0)), draw(box.extent(1)), draw(box.extent(2) - columns + 1)};
    for (std::size_t field = 0; field < cells.now.size(); ++field) {
      const std::size_t size = canvas_.element_bytes(field);
      const Index at = cells.addressing.offset(plus(box.begin, first));
      sum += digest_of({cells.now[field] + at * size, columns * size})[0];
    }
  }
  return sum;
}

}  // namespace polder::stencil
