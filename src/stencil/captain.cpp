#include "stencil/captain.hpp"

#include <random>
#include <utility>

#include "model/codec.hpp"
#include "model/operations.hpp"
#include "os/process/cores.hpp"

namespace polder::stencil {
namespace {

// Comes first in a save, after its size in 4 bytes. The cells follow as cargo.
struct SavedHeader {
  std::uint32_t version = 1;
  Cuts::State cuts;
  Census::Progress census;
  POLDER_FIELDS(version, cuts, census)
};

// A team whose whole heart is left asks for this much less work, so that it catches up.
constexpr double kRelief = 0.05;

// Without the moves, or a team that has just moved would look slow and move again.
std::chrono::nanoseconds busy_time(const core::Effort& effort) {
  return effort.stepping + effort.packing;
}

}  // namespace

Captain::Captain(core::Worker& worker, const Grid& grid, const Teams& teams, int workers,
                 const Rhythm& rhythm, std::span<const core::FieldSpec> fields, bool has_threads)
    : worker_(worker),
      grid_(grid),
      teams_(&teams),
      rhythm_(rhythm),
      team_(teams.team_of(worker.rank())),
      has_threads_(has_threads),
      threads_(std::min(workers, static_cast<int>(usable_cores())), has_threads),
      time_(worker.effort(), threads_.count()),
      cuts_(grid, teams),
      census_(grid, teams.count(), team_, rhythm.leg_time()),
      canvas_(grid, fields, teams.count() > 1, threads_),
      rest_map_(grid, canvas_, threads_),
      backlog_(threads_, time_) {}

void Captain::join(const Teams& teams, Cuts cuts) {
  teams_ = &teams;
  team_ = teams.team_of(worker_.rank());
  cuts_ = std::move(cuts);
  census_ = Census(grid_, teams.count(), team_, rhythm_.leg_time());
}

// Cuts swing back, so a margin saves loading the same constants again and again.
void Captain::hold(const Box3& needed) {
  if (canvas_.is_laid_out() && canvas_.cells().covers(needed)) return;
  canvas_.hold(grid_.origin_of(needed, rhythm_.leg_steps()));
  rest_map_.cover_canvas();
}

core::RawSlice Captain::own() {
  hold(box());
  rest_map_.forget(box());
  core::RawSlice slice = canvas_.slice(box());
  slice.next = slice.now;
  return slice;
}

Report Captain::observe_report(core::StepId step, const Onsets& onsets, double share_behind) {
  const auto look = [&] {
    const double speed = meter_.speed() * (1 - kRelief * share_behind);
    const Report report = make_report(grid_, box(), onsets, speed);
    const Bytes bytes = core::bytes_of(report);
    return std::vector(bytes.begin(), bytes.end());
  };
  return load_unaligned<Report>(worker_.observe(step, look, sizeof(Report)).data());
}

std::array<Captain::Dealings, 2> Captain::plan_out_and_in(const Zones& zones,
                                                          const Cuts& next) const {
  Dealings out;
  Dealings in{.boxes = {box()}};
  for (std::size_t other = 0; other < teams_->count(); ++other) {
    if (other == team_) continue;
    const auto add = [&](Dealings& dealings, Manifest cells, const Box3& box, bool has_reports) {
      if (!cells.empty()) dealings.boxes.push_back(box);
      if (cells.empty() && !has_reports) return;
      dealings.teams.push_back(other);
      dealings.manifests.push_back(std::move(cells));
    };
    add(out, zones.manifest(box(), next.box(other)), next.box(other),
        !census_.reports_for(other).empty());
    add(in, zones.manifest(cuts_.box(other), next.box(team_)), cuts_.box(other),
        census_.bytes_from(other) > 0);
  }
  return {out, in};
}

// The next leg's rim must spare it too. That is a guess, as the aims may yet change.
Box3 Captain::choose_heart(const Zones& zones, const Leg& leg, Cuts next) const {
  const Box3 next_box = next.box(team_);
  next.swing(leg.steps * grid_.reach);
  return overlap(zones.room_for_heart(box(), next_box),
                 zones.spared_by_rim(next_box, next.box(team_)));
}

void Captain::take(core::Iteration at, const Leg& leg, const core::RawRules& rules,
                   const Cuts* goal) {
  core::Effort& effort = worker_.effort();
  backlog_.take_back();
  time_.skip();
  const double share_behind = backlog_.share_left();

  census_.aim_if_complete(cuts_);
  Cuts next = goal != nullptr ? *goal : cuts_;
  if (goal == nullptr) next.swing(leg.steps * grid_.reach);
  const Box3 next_box = next.box(team_);
  const Box3 needed_next = grid_.origin_of(next_box, leg.steps);
  const Zones zones(grid_, leg.steps);
  hold(box());
  time_.book(effort.planning);
  backlog_.confine_to(zones.spared_by_rim(box(), next_box));

  RestMap::Survey survey{rules, at.number, leg.steps};
  if (const Box3 cells = hull(box(), needed_next); rules.prepare && !cells.empty()) {
    survey.stirred = rules.prepare(cells, leg.first, leg.first + leg.steps);
  }
  const Stepper stepper(grid_, canvas_, rules, leg, counts_);
  const auto step = [&](const Zone& zone, const Onsets& onsets, std::function<void()> errand = {}) {
    time_.book(effort.planning);
    time_.step([&] { Sweep(stepper, onsets, zone, threads_.count()).finish(threads_, errand); });
  };

  const Box3 behind = backlog_.cells();
  Onsets onsets = rest_map_.survey_box(survey, box(), box(), behind);
  census_.begin_if_due([&] { return observe_report(at.step, onsets, share_behind); });
  const auto dealings = plan_out_and_in(zones, next);
  const Dealings& out = dealings[0];
  const Dealings& in = dealings[1];
  // Or what is sent of the other buffer would depend on the past, and differ in a replay.
  for (const Box3& cells : zones.lowest_stair(box())) canvas_.mirror(cells);
  step(zones.rim(box(), next_box), onsets);
  auto cargo = packer_.pack(canvas_, leg.steps, out.manifests, threads_);
  time_.book(effort.packing);

  // The other threads have work while the packets leave.
  std::function<void()> dispatch = [&] {
    time_.step_aside(effort.packing, [&] { send(at.step, out, std::move(cargo), in); });
  };
  backlog_.finish(backlog_.share_left() > 0 ? std::exchange(dispatch, {}) : nullptr);
  if (!behind.empty()) onsets = rest_map_.survey_box(survey, box(), behind, {});
  const bool has_heart = has_threads_ && teams_->count() > 1 && goal == nullptr && leg.is_followed;
  const Box3 heart = has_heart ? choose_heart(zones, leg, next) : Box3{};
  step(zones.shell(box(), next_box, heart), onsets, dispatch);
  backlog_.begin(stepper, std::move(onsets), zones, heart);
  // Here the same steps have been taken in every run, whatever the timing.
  if (rules.settle && has_heart) rules.settle(at);

  // Only now, as the next box may be far away, and all that it lacks has been packed.
  hold(needed_next);
  time_.book(effort.planning);
  backlog_.leave_to_threads();
  const std::vector<core::Packet> packets = worker_.end_swap(at.step);
  backlog_.take_back();
  time_.book(effort.waiting);
  receive(in, leg.steps, packets);
  time_.book(effort.packing);
  step(zones.gaps(in.boxes, next_box),
       rest_map_.survey_staircases(survey, zones.under_gaps(in.boxes, next_box)));
  canvas_.pass(leg.steps);
  cuts_ = std::move(next);
  if (rules.settle && !has_heart) rules.settle(at);

  count_work();
  backlog_.leave_to_threads();
}

void Captain::count_work() {
  core::Effort& effort = worker_.effort();
  const Index useful = counts_.useful.exchange(0);
  effort.useful_cells += useful;
  effort.repeated_cells += counts_.repeated.exchange(0);
  const std::chrono::nanoseconds busy = busy_time(effort);
  meter_.count(useful, busy - std::exchange(busy_counted_, busy));
}

void Captain::catch_up() {
  backlog_.take_back();
  time_.skip();
  backlog_.finish();
}

void Captain::abandon() noexcept {
  try {
    backlog_.take_back();
  } catch (...) {  // NOLINT(bugprone-empty-catch): the first exception is the one to report
  }
}

void Captain::send(core::StepId step, const Dealings& out, std::vector<std::vector<Bytes>> cargo,
                   const Dealings& in) {
  std::vector<core::Packet> packets;
  for (std::size_t at = 0; at < out.teams.size(); ++at) {
    cargo[at].push_back(census_.reports_for(out.teams[at]));
    packets.push_back({teams_->captain(out.teams[at]), std::move(cargo[at])});
  }
  std::vector<int> sources;
  for (const std::size_t team : in.teams) sources.push_back(teams_->captain(team));
  worker_.begin_swap(step, packets, sources);
}

void Captain::receive(const Dealings& in, Index steps, std::span<const core::Packet> packets) {
  std::vector<Bytes> forms;
  for (std::size_t at = 0; at < in.teams.size(); ++at) {
    const std::vector<Bytes>& parts = packets[at].parts;
    forms.insert(forms.end(), parts.begin(), parts.end() - 1);
    census_.receive(in.teams[at], parts.back());
    rest_map_.forget(in.manifests[at].flat);
    for (const Box3& flight : in.manifests[at].staircase) rest_map_.forget(flight);
  }
  census_.end_exchange();
  unpack(canvas_, steps, in.manifests, forms, threads_);
}

std::vector<Bytes> Captain::save(Packer& packer, std::string& header) {
  if (!canvas_.is_laid_out()) return {};
  const std::string fields = encode(SavedHeader{1, cuts_.state(), census_.progress()}).header;
  header = chars_in(core::bytes_of(static_cast<std::uint32_t>(fields.size())));
  header += fields;
  const Manifest cells{{}, box(), box()};
  std::vector<Bytes> parts = std::move(packer.pack(canvas_, 0, {&cells, 1}, threads_).front());
  parts.insert(parts.begin(), bytes_in(header));
  return parts;
}

void Captain::load(Bytes saved) {
  const auto size = load_unaligned<std::uint32_t>(saved.data());
  auto header = decode<SavedHeader>(chars_in(saved.subspan(sizeof size, size)));
  cuts_.restore(std::move(header.cuts));
  census_.progress() = std::move(header.census);
  own();
  const Manifest cells{{}, box(), box()};
  const Bytes cargo = saved.subspan(sizeof size + size);
  unpack(canvas_, 0, {&cells, 1}, cut_into_forms(canvas_, cells, cargo), threads_);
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
    const Box3 run = shifted({box.begin, plus(box.begin, {1, 1, columns})}, first);
    for (const Box3& part : difference({&run, 1}, {&backlog_.cells(), 1})) {
      for (std::size_t field = 0; field < cells.now.size(); ++field) {
        const std::size_t size = canvas_.element_bytes(field);
        const Index at = cells.addressing.offset(part.begin);
        sum += digest_of({cells.now[field] + at * size, part.size() * size})[0];
      }
    }
  }
  return sum;
}

}  // namespace polder::stencil
