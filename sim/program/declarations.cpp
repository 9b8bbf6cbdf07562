#include "program/declarations.hpp"

#include <set>

namespace polder::sim {
namespace {

using core::Type;

Layout<3> random_layout(Random& random, std::size_t dimensions, std::size_t workers, bool large) {
  constexpr Index kLongest[2][3] = {{60, 14, 6}, {6000, 80, 18}};
  Layout<3> layout{{{0, 0, 0}, {1, 1, 1}}};
  for (std::size_t d = 3 - dimensions; d < 3; ++d) {
    const Index longest = kLongest[large][dimensions - 1];
    const Index extent = random.between(longest / 3, longest);
    const Index begin = random.one_of<Index>({0, 0, -3, Index{1} << 33});
    layout.bounds.begin[d] = begin;
    layout.bounds.end[d] = begin + extent;

    const std::size_t most = std::min<std::size_t>(workers, extent);
    const std::size_t parts = d == 2 ? most : random.between(1, std::min<std::size_t>(most, 4));
    std::set<Index> cuts;
    while (cuts.size() + 1 < parts) cuts.insert(begin + random.between(1, extent - 1));
    layout.cuts[d].assign(cuts.begin(), cuts.end());
    workers /= parts;
  }
  return layout;
}

Halo random_halo(Random& random, std::size_t dimensions) {
  Halo halo;
  if (random.percent(30)) return halo;
  for (std::size_t d = 0; d < dimensions; ++d) {
    halo.before.push_back(random.below(3));
    halo.after.push_back(random.below(3));
  }
  return halo;
}

Access random_access(Random& random, Access widest) {
  const auto access =
      random.one_of({Access::kOpen, Access::kOpen, Access::kOpenInPod, Access::kClosed});
  return std::max(access, widest);
}

ArrayPlan random_array(Random& random, const Script& script, Access widest) {
  ArrayPlan array{.type = random.one_of(
                      {Type::kInt32, Type::kInt64, Type::kFloat, Type::kDouble, Type::kPlain}),
                  .dimensions = random.between(1, 3),
                  .per_pod = random.percent(25)};
  // Only plain cells can hold an observed value, since they take no arithmetic.
  if (script.features.observes && random.percent(50)) array.type = Type::kPlain;
  if (!script.arrays.empty() && random.percent(40)) {  // so that transfers can join the two
    array.type = script.arrays.back().type;
    array.dimensions = script.arrays.back().dimensions;
  }
  const Shape& shape = script.shape;
  const std::size_t copies = array.per_pod ? shape.pod_count() : 1;
  const bool large = random.percent(8);
  for (std::size_t copy = 0; copy < copies; ++copy) {
    array.layouts.push_back(
        random_layout(random, array.dimensions, shape.rank_count() / copies, large));
  }
  array.options = {random_halo(random, array.dimensions), random_access(random, widest)};
  if (!script.features.fetches) return array;
  for (std::size_t d = 0; d < array.dimensions; ++d)
    array.options.halo.periodic.push_back(random.percent(50));
  if (random.percent(50)) return array;
  for (const Rank rank : shape.group(kJobLevel, Rank{})) {
    const Layout<3>& layout = array.layouts[array.per_pod ? index(shape.pod_of(rank)) : 0];
    array.ghosts.push_back(random_points(random, layout.bounds));
  }
  return array;
}

std::optional<TransferPlan> random_transfer(Random& random, const Script& script,
                                            const Atlas& atlas) {
  const auto random_end = [&] {
    return Region{random.below(script.arrays.size()),
                  static_cast<Pod>(random.below(script.shape.pod_count()))};
  };
  Region from = random_end();
  Region to = random_end();
  const auto kind = [&](const Region& end) {
    return std::pair(script.arrays[end.array].type, script.arrays[end.array].dimensions);
  };
  if (kind(from) != kind(to)) to.array = from.array;

  from.box = random_box(random, atlas.bounds(from.array, from.pod), random.one_of({1, 3, 900}));
  const Box<3>& room = atlas.bounds(to.array, to.pod);
  for (const std::size_t d : {0, 1, 2}) {
    if (from.box.extent(d) > room.extent(d)) return std::nullopt;
    to.box.begin[d] = room.begin[d] + random.between(0, room.extent(d) - from.box.extent(d));
    to.box.end[d] = to.box.begin[d] + from.box.extent(d);
  }

  const Level deepest = deepest_level(script.shape, atlas, from, to);
  const auto any = static_cast<Level>(random.between(0, index(deepest)));
  return TransferPlan{random.percent(70) ? deepest : any, from, to};
}

}  // namespace

Level deepest_level(const Shape& shape, const Atlas& atlas, const Region& from, const Region& to) {
  Level deepest = shape.pod_level();
  const std::vector<Point<3>> sources = points_of(from.box);
  const std::vector<Point<3>> targets = points_of(to.box);
  for (std::size_t i = 0; i < sources.size(); ++i) {
    const Rank source = atlas.cell(from.array, from.pod, sources[i]).owner;
    const Rank target = atlas.cell(to.array, to.pod, targets[i]).owner;
    deepest = std::min(deepest, shape.level_between(source, target));
  }
  return deepest;
}

Layout<3> random_recut(Random& random, const Layout<3>& layout, std::size_t dimensions,
                       std::size_t workers) {
  Layout<3> recut{layout.bounds};
  for (std::size_t d = 3 - dimensions; d < 3; ++d) {
    std::size_t parts = d == 2 ? workers : random.between(1, std::min<std::size_t>(workers, 4));
    if (parts > 2 && random.percent(20)) --parts;
    while (recut.cuts[d].size() + 1 < parts) {
      recut.cuts[d].push_back(layout.bounds.begin[d] + random.between(0, layout.bounds.extent(d)));
    }
    std::ranges::sort(recut.cuts[d]);
    workers /= parts;
  }
  return recut;
}

Box<3> random_box(Random& random, const Box<3>& bounds, Index longest) {
  Box<3> box;
  for (const std::size_t d : {0, 1, 2}) {
    const Index extent = random.between(1, std::min(bounds.extent(d), longest));
    box.begin[d] = bounds.begin[d] + random.between(0, bounds.extent(d) - extent);
    box.end[d] = box.begin[d] + extent;
  }
  return box;
}

std::vector<Point<3>> random_points(Random& random, const Box<3>& bounds) {
  std::vector<Point<3>> points(random.one_of({0, 1, 4, 20}));
  for (Point<3>& point : points) point = random_box(random, bounds, 1).begin;
  return points;
}

Script random_declarations(Random& random, const Shape& shape, Features features) {
  // One open array makes every round open, so closed rounds need programs that have none.
  const Access widest =
      random.one_of({Access::kOpen, Access::kOpen, Access::kOpenInPod, Access::kClosed});
  Script script{.shape = shape, .features = features, .mailbox = random_access(random, widest)};
  for (auto count = random.between(1, 3); count > 0; --count) {
    script.arrays.push_back(random_array(random, script, widest));
    if (Access& access = script.arrays.back().options.access;
        features.reads_on_demand && access == Access::kOpen)
      access = Access::kOpenOnDemand;
  }
  const Atlas atlas(script.shape, script.arrays);
  for (auto count = random.below(5); count > 0; --count) {
    if (const auto transfer = random_transfer(random, script, atlas)) {
      script.transfers.push_back(*transfer);
    }
  }
  return script;
}

}  // namespace polder::sim
