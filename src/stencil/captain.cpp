#include "stencil/captain.hpp"

#include <fmt/core.h>

#include <random>
#include <utility>

#include "model/operations.hpp"
#include "os/process/cores.hpp"
#include "stencil/reach_check.hpp"
#include "stencil/saved_form.hpp"
#include "stencil/sweep.hpp"
#include "stencil/timekeeper.hpp"

namespace polder::stencil {
namespace {

std::chrono::nanoseconds busy_time(const core::Effort& effort) {
  return effort.stepping + effort.packing + effort.planning;
}

}  // namespace

Captain::Captain(core::Worker& worker, const Grid& grid, const Teams& teams, int workers,
                 const Rhythm& rhythm, std::span<const core::FieldSpec> fields)
    : worker_(worker),
      grid_(grid),
      teams_(&teams),
      rhythm_(rhythm),
      team_(teams.team_of(worker.rank())),
      threads_(std::min(workers, static_cast<int>(usable_cores()))),
      cuts_(grid, teams),
      census_(grid, teams.count(), team_, rhythm.leg_time()),
      canvas_(grid, fields, teams.count() > 1, threads_),
      rest_map_(grid, canvas_, threads_) {}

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

Report Captain::observe_report(core::StepId step, const Onsets& onsets) {
  const auto look = [&] {
    const Report report = make_report(grid_, box(), onsets, meter_.speed());
    const Bytes bytes = core::bytes_of(report);
    return std::vector(bytes.begin(), bytes.end());
  };
  return load_unaligned<Report>(worker_.observe_privately(step, look, sizeof(Report)).data());
}

std::array<Captain::Dealings, 2> Captain::plan_out_and_in(const Zones& zones,
                                                          const Cuts& next) const {
  Dealings out;
  Dealings in{.boxes = {box()}};
  for (std::size_t other = 0; other < teams_->count(); ++other) {
    if (other == team_) continue;
    const auto add = [&](Dealings& dealings, Manifest cells, bool has_reports) {
      if (cells.empty() && !has_reports) return;
      dealings.teams.push_back(other);
      dealings.manifests.push_back(std::move(cells));
    };
    add(out, zones.manifest(box(), next.box(other)), !census_.reports_for(other).empty());
    Manifest coming = zones.manifest(cuts_.box(other), next.box(team_));
    if (!coming.empty()) in.boxes.push_back(cuts_.box(other));
    add(in, std::move(coming), census_.bytes_from(other) > 0);
  }
  return {out, in};
}

void Captain::check_reach(const Leg& leg, const core::RawRules& rules, const Onsets& onsets) const {
  if (leg.steps == 0 || rules.has_checked_views) return;
  refuse_overreach(find_overreach(grid_, canvas_, box(), onsets, rules, leg.first));
}

void Captain::refuse_overreach(const std::optional<Point3>& cell) const {
  if (!cell) return;
  worker_.fail(
      fmt::format("the kernel's result for cell {} depends on cells beyond the stencil's reach of "
                  "{}. Declare a "
                  "greater reach",
                  describe(*cell, 3 - grid_.first_axis), grid_.reach));
}

void Captain::take(core::Iteration at, const Leg& leg, const core::RawRules& rules,
                   const Cuts* goal) {
  if (!watches_reach_ || rules.has_checked_views) return take_steps(at, leg, rules, goal);
  ReachWatch watch(grid_, canvas_, rules);
  take_steps(at, leg, watch.rules(), goal);
  refuse_overreach(watch.overreach());
}

void Captain::take_steps(core::Iteration at, const Leg& leg, const core::RawRules& rules,
                         const Cuts* goal) {
  core::Effort& effort = worker_.effort();
  const std::chrono::nanoseconds busy_before = busy_time(effort);
  Timekeeper time(effort, threads_.count());

  census_.aim_if_complete(cuts_);
  Cuts next = goal != nullptr ? *goal : cuts_;
  if (goal == nullptr) next.swing(leg.steps * grid_.reach);
  const Box3 needed_next = grid_.origin_of(next.box(team_), leg.steps);
  hold(box());
  load_constants();
  RestMap::Survey survey{rules, at.number, leg.steps};
  if (const Box3 cells = hull(box(), needed_next); rules.prepare && !cells.empty()) {
    survey.stirred = rules.prepare(cells, leg.first, leg.first + leg.steps);
  }
  const Onsets onsets = rest_map_.survey_box(survey, box());
  const Onsets& settling = rest_map_.settling();
  check_reach(leg, rules, onsets);
  census_.begin_if_due([&] { return observe_report(at.step, onsets); });

  const Zones zones(grid_, leg.steps);
  const auto dealings = plan_out_and_in(zones, next);
  const Dealings& out = dealings[0];
  const Dealings& in = dealings[1];
  const std::array<Zone, 2> rim_and_core = zones.rim_and_core(box(), next.box(team_));
  // Or what is sent of the other buffer would depend on the past, and differ in a replay.
  for (const Box3& cells : zones.lowest_stair(box())) canvas_.mirror(cells);
  Sweep sweep(grid_, canvas_, rules, leg);
  time.book(effort.planning);

  time.step([&] { sweep.step(rim_and_core[0], onsets, settling, threads_); });
  auto cargo = packer_.pack(canvas_, leg.steps, out.manifests, threads_);
  time.book(effort.packing);
  const auto dispatch = [&] {
    time.step_aside(effort.packing, [&] { send(at.step, out, std::move(cargo), in); });
  };
  time.step([&] { sweep.step(rim_and_core[1], onsets, settling, threads_, dispatch); });

  // Only now, as the next box may be far away, and all that it lacks has been packed.
  std::chrono::nanoseconds moving{};
  hold(needed_next);
  time.book(moving);
  const std::vector<core::Packet> packets = worker_.end_swap(at.step);
  time.book(effort.waiting);
  load_constants();  // or it could read no array, between the halves of the boundary
  time.book(moving);
  receive(in, leg.steps, packets);
  time.book(effort.packing);
  const Onsets in_gaps =
      rest_map_.survey_staircases(survey, zones.under_gaps(in.boxes, next.box(team_)));
  time.book(effort.planning);
  const Onsets all(grid_);  // nothing is known of the past of others' cells
  time.step([&] { sweep.step(zones.gaps(in.boxes, next.box(team_)), in_gaps, all, threads_); });
  canvas_.pass(leg.steps);
  cuts_ = std::move(next);

  effort.useful_cells += sweep.useful_cells();
  effort.repeated_cells += sweep.repeated_cells();
  // Without the move, or a team that has just moved would look slow and move again.
  meter_.count(sweep.useful_cells(), box().size() * leg.steps, busy_time(effort) - busy_before);
  effort.planning += moving;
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
  header = with_size(SavedHeader{1, cuts_.state(), census_.progress()});
  const Manifest cells{{}, box(), box()};
  std::vector<Bytes> parts = std::move(packer.pack(canvas_, 0, {&cells, 1}, threads_).front());
  parts.insert(parts.begin(), bytes_in(header));
  return parts;
}

void Captain::load(Bytes saved) {
  auto header = take_part<SavedHeader>(saved);
  cuts_.restore(std::move(header.cuts));
  census_.progress() = std::move(header.census);
  own();
  const Manifest cells{{}, box(), box()};
  unpack(canvas_, 0, {&cells, 1}, cut_into_forms(canvas_, cells, saved), threads_);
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
      if (canvas_.fields()[field].kind == core::FieldKind::kConstant) continue;
      const std::size_t size = canvas_.element_bytes(field);
      const Index at = cells.addressing.offset(plus(box.begin, first));
      sum += digest_of({cells.now[field] + at * size, columns * size})[0];
    }
  }
  return sum;
}

}  // namespace polder::stencil
