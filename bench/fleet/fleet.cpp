#include "fleet.hpp"

#include <fmt/core.h>

#include <random>

#include "machine.hpp"
#include "stencil/outlook.hpp"

namespace bench::fleet {
namespace {

using namespace polder::stencil;

Teams teams_for(const Options& options) {
  std::vector<int> starts;
  for (int at = 0; at < options.machines; ++at) starts.push_back(at * options.ranks);
  return {options.machines * options.ranks, options.pod * options.ranks, starts, true};
}

class Fleet {
 public:
  Fleet(const Options& options, bool traces) : options_(options), traces_(traces) {
    const Cuts equal = Cuts::equal(grid_, teams_);
    for (const int rank : teams_.captains()) {
      members_.push_back({Machine(world_, static_cast<int>(members_.size())),
                          Planners(grid_, teams_, rank, schedule_.stride, equal)});
    }
    // Only whether the rules have these counts.
    if (!options.is_wet) rules_.rests = [](const auto&) { return false; };
    if (world_.knows_cost()) rules_.cost = [](const auto&) { return 1.0; };
    if (options.reviews) rules_.review = [](auto, auto) { return true; };
    if (maps_reach_) {
      rules_.reads_far = [this](const auto& tile) { return world_.land.is_deep_in(tile.box); };
      world_.map.learn(world_.map.survey({.box = grid_.bounds}, rules_));
    }
    plan_crashes();
  }

  void run() {
    const Index together = options_.reviews ? options_.steps : options_.period;
    Opening opening = options_.is_wet ? Opening::kBySpeed : Opening::kByWorkAndSpeed;
    for (Index taken = 0; taken < options_.steps; taken += together) {
      advance(taken, {std::min(together, options_.steps - taken), opening, options_.reach,
                      options_.reviews ? options_.period : 0});
      if (!options_.reviews) review({});
      opening = rules_.cost ? Opening::kByWork : Opening::kNone;
    }
  }

  std::string figures() {
    const double end = catch_up();
    Machine::Tally sum;
    double possible = 0;
    for (const Member& member : members_) {
      const auto& [useful, moved, outage, crashes, carrying] = member.machine.tally();
      sum = {sum.useful + useful, sum.moved + moved, sum.outage + outage, sum.crashes + crashes,
             sum.carrying + carrying};
      possible += member.machine.core().work_between(0, end);
    }
    return fmt::format(
        "{:.1f} s, {:.1f}% useful, {:.1f} s for halos, {} crashes with outages of {:.1f} s, {:.2f} "
        "grids moved, {} "
        "re-cuts",
        end, 100 * sum.useful / possible, sum.carrying / options_.machines, sum.crashes,
        sum.outage / std::max(sum.crashes, 1), sum.moved / static_cast<double>(grid_.bounds.size()),
        recuts_);
  }

 private:
  struct Member {
    Machine machine;
    Planners planners;
    LoadReport report;
    Itinerary itinerary;  // these three of the leg under way
    Planners::Post post;
    double sent_at = 0;
    int timed_legs = 0;  // on its present ground

    const Box3& box() const { return planners.itinerary().own.box; }
  };

  void plan_crashes() {
    std::mt19937_64 random(options_.seed);
    const int among = options_.in_every_pod ? options_.pod : options_.machines;
    for (int crash = 0; crash < options_.crashes; ++crash) {
      const double time = options_.gap * (crash + std::uniform_real_distribution(0.3, 0.6)(random));
      for (int first = 0; first < options_.machines; first += among)
        members_[first + random() % among].machine.plan_crash(time);
    }
  }

  void advance(Index taken, const AdvanceCall& call) {
    const Course course = schedule_.course(call);
    for (Index superstep = 0; superstep < course.supersteps; ++superstep) {
      const Outlook outlook =
          outlook_from(schedule_, course, superstep, reach_of_cuts_, rules_, calendar_);
      std::vector<Leg> legs = course.legs_of(superstep);
      world_.land.go_to(taken + legs.front().first);
      look();
      if (course.is_review(superstep)) {
        review(outlook.later_legs);
        if (outlook.ends_with_census) take_census();
        continue;
      }
      const std::vector<Leg> own = legs;
      legs.insert(legs.end(), outlook.later_legs.begin(), outlook.later_legs.end());
      for (std::size_t at = 0; at < own.size(); ++at) {
        const bool jumps = members_.front().planners.jumps();
        const bool takes_census =
            has_census(own, at) || (outlook.ends_with_census && at + 1 == own.size());
        take_leg(std::span(legs).subspan(at, jumps ? 1 : std::dynamic_extent),
                 std::span(outlook.prospects).subspan(at), takes_census);
        calendar_.count_steps(own[at].steps);
        if (takes_census) take_census();
        if (jumps || own[at].steps == 0) look();
      }
      if (own.back().end() == 0) calendar_ = {};
      end_superstep(taken + own.back().end());
    }
  }

  void look() {
    for (Member& member : members_) {
      member.report = {member.planners.jumps() ? Box3{} : member.box()};
      member.report.activity = activity_by(grid_, member.box(), [&](const Box3& part) {
        return world_.known_work_in(part) / static_cast<double>(part.size());
      });
      if (world_.knows_cost() && member.timed_legs > 1) time_work(member);
    }
  }

  void time_work(Member& member) const {
    LoadReport& report = member.report;
    const double guess = world_.land.guess_in(report.box);
    if (guess < 1) return;
    const double dearer = world_.land.work_in(report.box) / guess;
    report.unit = static_cast<float>(dearer * member.machine.unit());
    report.activity = activity_by(grid_, report.box, [&](const Box3& part) {
      return world_.land.work_in(part) / dearer / static_cast<double>(part.size());
    });
  }

  void take_census() {
    calendar_.count_census();
    std::vector<Account> accounts;
    for (const Member& member : members_) accounts.push_back({member.report, member.box()});
    const Census census(grid_, accounts, world_.knows_cost());
    const std::optional<Recut> recut =
        recut_by(grid_, teams_, census, Need::kIfItPays,
                 schedule_.creep_in_step(options_.reach, reach_of_cuts_));
    for (Member& member : members_) member.planners.aim_groups(census.loads, census.shares);
    if (!recut) return;
    ++recuts_;
    for (Member& member : members_) {
      const int rank = member.planners.itinerary().own.rank;
      member.planners = {grid_, teams_, rank, schedule_.stride, recut->cuts, recut->from};
      member.machine.drop_bank();
      member.timed_legs = -1;
    }
  }

  // The first of the `legs`.
  void take_leg(std::span<const Leg> legs, std::span<const Prospect> prospects,
                bool is_collective) {
    const Index steps = legs.front().steps;
    const Zones zones = world_.zones(steps);
    double last = 0;
    for (Member& member : members_) {
      member.itinerary = member.planners.itinerary();
      std::vector<Manifest> outgoing;
      for (const Move& other : member.itinerary.partners)
        outgoing.push_back(zones.manifest(member.itinerary.own.box, other.next));
      member.machine.step_rim(member.itinerary.own, steps, outgoing);
      if (world_.knows_cost() && member.timed_legs++ > 0 && steps > 0) time_work(member);
      if (steps == 0 && member.report.unit == 0) member.timed_legs = 0;
      member.report.pace = member.machine.pace();
      member.post = member.planners.write(member.report, prospects);
      last = std::max(last, member.sent_at = member.machine.now());
    }
    for (Member& member : members_) {
      const Move& own = member.itinerary.own;
      std::set<int> sources = member.post.sources;
      for (const int source : sources) {
        if (auto notes = member_of(source).post.notes.extract(own.rank))
          member.planners.read(source, std::move(notes.mapped()));
      }
      std::vector<Manifest> incoming;
      std::vector<Box3> boxes{own.box};
      for (const Move& other : member.itinerary.partners) {
        boxes.push_back(other.box);
        if (!incoming.emplace_back(zones.manifest(other.box, own.next)).empty())
          sources.insert(other.rank);
      }
      double until = is_collective ? last + options_.collective : 0;
      for (const int source : sources) until = std::max(until, member_of(source).sent_at);
      member.machine.run_ahead(until + options_.latency, own, steps, legs.subspan(1));
      member.machine.receive(own, steps, incoming, boxes);
    }
  }

  void review(std::span<const Leg> later_legs) {
    const double until = catch_up() + options_.collective;
    for (Member& member : members_) {
      member.machine.run_ahead(until, {0, member.box(), member.box()}, 0, later_legs);
      member.machine.spend(options_.keep_ns * 1e-9 * world_.land.moving_in(member.box()));
    }
  }

  void end_superstep(Index taken) {
    constexpr double kCopying = 1;  // of a line, until it counts
    const double end = catch_up();
    const double length = end - std::exchange(last_end_, end);
    if (traces_) trace(taken);
    if (end + length / 2 < last_line_ + options_.save_every) return;
    last_line_ = end;
    for (Member& member : members_) member.machine.save();
    world_.lines.push_back(end + options_.save + kCopying);
  }

  void trace(Index taken) const {
    std::vector<double> times;
    for (const Member& member : members_) {
      const double speed = member.machine.core().work_between(0, 100) / 100;
      times.push_back(1000 * world_.land.work_in(member.box()) / speed);
    }
    std::ranges::sort(times);
    const auto at = [&](std::size_t percent) { return times[(times.size() - 1) * percent / 100]; };
    fmt::print(
        "step {} at {:.1f} s: a box's step takes {:.1f}, {:.1f}, {:.1f}, {:.1f} ms (p10, p50, p90, "
        "most)\n",
        taken, last_end_, at(10), at(50), at(90), at(100));
  }

  // Returns when the last machine is done.
  double catch_up() {
    double last = 0;
    for (Member& member : members_) {
      member.machine.catch_up();
      last = std::max(last, member.machine.now());
    }
    return last;
  }

  Member& member_of(int rank) { return members_[teams_.team_of(rank)]; }

  const Options& options_;
  bool traces_;
  Grid grid_{{{}, {1, options_.cells, options_.cells}}, 1, 1};
  Teams teams_ = teams_for(options_);
  Schedule schedule_ = plan_schedule(
      grid_, teams_,
      {.cell_time = std::chrono::nanoseconds(4), .exchange_every = options_.exchange_every});
  bool maps_reach_ = options_.gives_reach_map && !options_.is_wet;
  Index reach_of_cuts_ = maps_reach_ ? 1 : options_.reach;
  World world_{options_, grid_.with_reach(options_.reach), schedule_.stride,
               schedule_.creep(reach_of_cuts_)};
  polder::core::RawRules rules_;
  CensusCalendar calendar_;
  std::deque<Member> members_;
  int recuts_ = 0;
  double last_end_ = 0;  // of a superstep
  double last_line_ = 0;
};

}  // namespace

std::string play(const Options& options, bool traces) {
  Fleet fleet(options, traces);
  fleet.run();
  return fleet.figures();
}

}  // namespace bench::fleet
