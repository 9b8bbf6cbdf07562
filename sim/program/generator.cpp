#include "program/generator.hpp"

#include <fmt/core.h>

#include "program/actor.hpp"
#include "program/declarations.hpp"

namespace polder::sim {
namespace {

// Lays out loops, collectives and split boundaries. Sibling groups are written one after the other,
// each with its own loops: the semantics say that their order cannot matter.
class Generator {
 public:
  Generator(std::uint64_t seed, const Shape& shape, Features features)
      : random_(seed), aside_(~seed), script_(random_declarations(random_, shape, features)) {
    script_.ranks.resize(shape.rank_count());
    for (Block& block : script_.ranks) blocks_.push_back(&block);
    state_for(Source::kOwn, 0);
    declare_transfers();
  }

  Script write(std::uint64_t job_supersteps) && {
    const Place job{kJobLevel, Rank{}};
    while (script_.job_supersteps < job_supersteps) {
      act(job);
      maybe_store(job);
      if (random_.percent(20)) inner_loops(job);
      loop(job, random_.between(1, job_supersteps - script_.job_supersteps));
    }
    audit(job);
    interpreter_.boundary(kJobLevel, Rank{});
    // Their declarations, at which all cells are still zeros.
    for (const ArrayPlan& array : script_.arrays)
      script_.job_supersteps += array.ghosts.empty() ? 0 : 1;
    script_.lines = interpreter_.output();
    return std::move(script_);
  }

 private:
  // A group, and where it stands in its loops.
  struct Place {
    Level level;
    Rank first;
    std::size_t nesting = 0;
    Licence licence;
  };

  Range<Rank> ranks(const Place& place) const {
    return script_.shape.group(place.level, place.first);
  }
  Block& block(Rank rank) { return *blocks_[index(rank)]; }

  void declare_transfers() {
    interpreter_.forget_transfers();
    for (const auto& [level, from, to] : script_.transfers) {
      const std::vector<Point<3>> sources = points_of(from.box);
      const std::vector<Point<3>> targets = points_of(to.box);
      for (std::size_t i = 0; i < sources.size(); ++i) {
        interpreter_.declare_transfer(level, atlas_.cell(from.array, from.pod, sources[i]),
                                      atlas_.cell(to.array, to.pod, targets[i]));
      }
    }
  }

  void act(const Place& place) {
    for (const Rank rank : ranks(place)) actor_.act(rank, place.licence, block(rank));
  }

  void tell_all(const Place& place, const Op& op) {
    for (const Rank rank : ranks(place)) block(rank).push_back(op);
  }

  // Writes `body` as a new superstep of the loop that each member's block ends with.
  void in_superstep(const Place& place, const std::function<void()>& body) {
    const std::vector<Block*> outer = blocks_;
    for (const Rank rank : ranks(place)) {
      blocks_[index(rank)] = &std::get<op::Loop>(block(rank).back()).supersteps.emplace_back();
    }
    body();
    interpreter_.settle(place.level, place.first);
    blocks_ = outer;
    if (place.level == kJobLevel) ++script_.job_supersteps;
  }

  Index planned_count(std::uint64_t count) {
    if (count > 0 && random_.percent(30)) return -1;
    return static_cast<Index>(count + (count > 0 && aside_.percent(20) ? 2 : 0));
  }

  void loop(Place place, std::uint64_t count) {
    tell_all(place, op::Loop{place.level, planned_count(count)});
    interpreter_.settle(place.level, place.first);
    ++place.nesting;
    place.licence = {.in_superstep = true, .split = place.licence.split};
    for (; count > 0; --count) in_superstep(place, [&] { superstep(place); });
  }

  // Views come after the last inner loop, as they cannot be taken again on the way back in.
  void superstep(Place place) {
    place.licence.in_place = random_.percent(30);
    if (place.nesting < 3 && random_.percent(5)) {
      act(place);
      loop(place, random_.below(3));
    }
    maybe_store(place);
    const std::vector<std::size_t> results = collectives(place);
    const bool splits = random_.percent(25);
    const bool loops_after_wait = splits && has_inner(place) && random_.percent(25);
    const bool loops_in_split = splits && has_inner(place) && random_.percent(70);
    if (has_inner(place) && random_.percent(75)) {
      act(place);
      inner_loops(place);
    }
    Licence& licence = place.licence;
    licence.may_look = !loops_in_split && !loops_after_wait;
    if (script_.features.relayouts && !splits) licence.may_look = random_.percent(70);
    licence.may_paint = licence.may_overwrite = licence.may_look;
    act(place);
    if (splits) {
      split(place, loops_in_split, loops_after_wait, results);
    } else {
      interpreter_.boundary(place.level, place.first);
      if (script_.features.fetches) maybe_fetch(place);
      if (script_.features.relayouts) maybe_relayout(place);
    }
  }

  void maybe_store(const Place& place) {
    if (script_.features.store.empty() || !place.licence.split.empty() || !random_.percent(2))
      return;
    const Shape& shape = script_.shape;
    const std::size_t array = random_.below(script_.arrays.size());
    const bool per_pod = script_.arrays[array].per_pod;
    if (!per_pod && place.level != kJobLevel) return;
    tell_all(place, op::Store{array});
    if (!per_pod) return store(kJobLevel, Rank{}, array, fmt::format("a{}", array));
    for (const Rank rank : ranks(place)) {
      if (rank != shape.group(shape.pod_level(), rank).first) continue;
      store(shape.pod_level(), rank, array,
            fmt::format("a{}_pod{}", array, index(shape.pod_of(rank))));
    }
  }

  // A write takes four supersteps of the group, and stores what the second sees.
  void store(Level level, Rank first, std::size_t array, const std::string& name) {
    const Pod pod = script_.shape.pod_of(first);
    interpreter_.settle(level, first);
    interpreter_.boundary(level, first);
    for (const Point<3>& point : points_of(atlas_.bounds(array, pod))) {
      script_.stored[name].push_back(interpreter_.draft(atlas_.cell(array, pod, point)));
    }
    for (int rest = 0; rest < 3; ++rest) interpreter_.boundary(level, first);
  }

  void maybe_fetch(const Place& place) {
    for (std::size_t array = 0; array < script_.arrays.size(); ++array) {
      if (!random_.percent(20)) continue;
      for (const Rank rank : ranks(place))
        block(rank).push_back(actor_.fetch(rank, place.level, array));
    }
  }

  // The calls come last before the boundary that the interpreter has just passed.
  void maybe_relayout(Place place) {
    bool has_moved = false;
    for (std::size_t array = 0; array < script_.arrays.size(); ++array) {
      if (random_.percent(place.level == kJobLevel ? 30 : 10)) has_moved |= relayout(place, array);
    }
    if (!has_moved || place.licence.may_look == random_.percent(70)) return;
    tell_all(place, op::Wait{});
    place.licence.may_paint = false;
    act(place);
    if (!place.licence.may_look) inner_loops(place);
  }

  // False if the rules do not allow it.
  bool relayout(const Place& place, std::size_t array) {
    const Shape& shape = script_.shape;
    const ArrayPlan& plan = script_.arrays[array];
    if ((!plan.per_pod && place.level != kJobLevel) || !plan.ghosts.empty()) return false;
    const Range<Pod> pods =
        plan.per_pod ? shape.pods(place.level, shape.pod_of(place.first)) : Range<Pod>{Pod{0}, 1};
    const std::size_t workers = plan.per_pod ? shape.sizes.back() : shape.rank_count();
    Atlas next = atlas_;
    for (const Pod pod : pods) {
      const Layout<3> old = atlas_.layouts(array)[index(pod)];
      next.relayout(array, pod, random_recut(random_, old, plan.dimensions, workers));
    }
    for (const auto& [level, from, to] : script_.transfers) {
      if (from.array != array && to.array != array) continue;
      if (level < place.level || level > deepest_level(shape, next, from, to)) return false;
    }
    for (const Pod pod : pods) {
      for (const Point<3>& point : points_of(atlas_.bounds(array, pod))) {
        interpreter_.move(atlas_.cell(array, pod, point), next.cell(array, pod, point));
      }
    }
    atlas_ = std::move(next);
    declare_transfers();
    for (const Rank rank : ranks(place)) {
      op::Relayout change{array, atlas_.layouts(array)};
      if (aside_.percent(50)) change.recall = std::get<op::Recall>(actor_.recall(rank, 0));
      block(rank).push_back(std::move(change));
    }
    return true;
  }

  void split(Place place, bool loops_inside, bool loops_after,
             const std::vector<std::size_t>& results) {
    Licence& licence = place.licence;
    tell_all(place, op::Arrive{});
    interpreter_.arrive(place.level, place.first);
    licence.split.insert(place.level);
    licence.may_overwrite = false;
    if (loops_inside) {
      act(place);
      inner_loops(place);
    }
    licence.may_look = licence.may_paint = !loops_after;
    act(place);
    interpreter_.wait(place.level, place.first);
    if (!loops_after && random_.percent(50)) return;  // the end of the superstep waits

    tell_all(place, op::Wait{});
    licence.split.erase(place.level);
    licence.may_paint = false;
    for (const Rank rank : ranks(place)) {
      for (const std::size_t state : results) block(rank).push_back(actor_.recall(rank, state));
    }
    act(place);
    if (loops_after) inner_loops(place);
  }

  bool has_inner(const Place& place) const { return place.level < script_.shape.pod_level(); }

  // Each subgroup runs loops of its own, leaves that to its own subgroups, or does neither.
  void inner_loops(const Place& outer) {
    if (!has_inner(outer)) return;
    Place place{outer.level + 1,
                outer.first,
                outer.nesting,
                {.in_superstep = outer.licence.in_superstep, .split = outer.licence.split}};
    for (; ranks(outer).contains(place.first); place.first = place.first + ranks(place).count) {
      for (auto phases = random_.one_of({0, 1, 1, 1, 1, 2}); phases > 0; --phases) {
        if (has_inner(place) && random_.percent(40)) {
          inner_loops(place);
        } else {
          loop(place, random_.below(has_inner(place) ? 3 : 5));
        }
        act(place);
      }
    }
  }

  // Returns the states that the superstep's boundary will set.
  std::vector<std::size_t> collectives(const Place& place) {
    std::vector<std::size_t> results;
    std::vector sources{Source::kSum, Source::kMin, Source::kMax, Source::kGather,
                        Source::kBroadcast};
    if (script_.features.fetches)
      sources.insert(sources.end(), {Source::kSumBefore, Source::kArgMax, Source::kSumEach});
    for (const Source source : sources) {
      if (!random_.percent(collective_percent_)) continue;
      const std::size_t state = results.emplace_back(state_for(source, place.nesting));
      const Rank root = place.first + random_.below(ranks(place).count);
      for (const Rank rank : ranks(place)) actor_.give(rank, place.level, state, root, block(rank));
    }
    return results;
  }

  std::size_t state_for(Source source, std::size_t nesting) {
    const auto [found, is_new] = states_.try_emplace({source, nesting});
    if (is_new) {
      found->second = interpreter_.declare_state(source);
      script_.states.push_back(source);
    }
    return found->second;
  }

  // One superstep in which the last writes land, and one in which each rank checks all it holds.
  void audit(const Place& job) {
    tell_all(job, op::Loop{kJobLevel, 2});
    in_superstep(job, [&] { interpreter_.boundary(kJobLevel, job.first); });
    in_superstep(job, [&] {
      for (const Rank rank : ranks(job)) actor_.audit(rank, block(rank));
      if (script_.features.observes) tell_all(job, op::Reconcile{});
      interpreter_.boundary(kJobLevel, job.first);
    });
  }

  Random random_;
  Random aside_;  // for what changes no result, and so leaves the rest of a seed's program as it is
  Script script_;
  Atlas atlas_{script_.shape, script_.arrays};
  Interpreter interpreter_{script_.shape, atlas_.cells_by_rank()};
  Actor actor_{random_, script_, atlas_, interpreter_};
  std::uint64_t collective_percent_ = random_.one_of({0, 4, 15});
  std::vector<Block*> blocks_;  // by rank: where its next operation goes
  std::map<std::pair<Source, std::size_t>, std::size_t> states_;
};

}  // namespace

Script random_script(std::uint64_t seed, const Shape& shape, std::uint64_t job_supersteps,
                     Features features) {
  return Generator(seed, shape, features).write(job_supersteps);
}

}  // namespace polder::sim
