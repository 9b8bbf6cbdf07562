#include "program/actor.hpp"

#include <fmt/core.h>

#include <cmath>

#include "program/declarations.hpp"

namespace polder::sim {
namespace {

using core::Operation;
using core::Type;
using core::ViewMode;

Cells cells_of(const Box<3>& box) { return {points_of(box), box}; }

Point<3> wrapped(Point<3> point, const Box<3>& bounds, const std::vector<bool>& periodic) {
  for (std::size_t d = 3 - periodic.size(); const bool wraps : periodic) {
    if (wraps && point[d] < bounds.begin[d]) point[d] += bounds.extent(d);
    if (wraps && point[d] >= bounds.end[d]) point[d] -= bounds.extent(d);
    ++d;
  }
  return point;
}

}  // namespace

void Actor::act(Rank rank, const Licence& licence, Block& block) {
  maybe_observe(block);
  if (script_.features.relayouts && random_.percent(40)) block.push_back(locate(rank));
  if (script_.features.fetches) {
    const std::size_t array = random_.below(script_.arrays.size());
    block.push_back(
        read_list(rank, array, !script_.arrays[array].ghosts.empty() && random_.percent(70)));
  }
  for (auto count = random_.below(5); count > 0; --count) {
    if (auto op = random_op(rank, licence)) block.push_back(std::move(*op));
  }
}

void Actor::maybe_observe(Block& block) {
  token_.reset();
  if (!script_.features.observes || !random_.percent(25)) return;
  token_ = to_bits(from_bits<Triple>(random_.next())) | Bits{1} << 47;
  script_.tokens.insert(*token_);
  const std::size_t padding = random_.below(300) == 0 ? 40'000 : random_.below(3);
  block.push_back(op::Observe{*token_, padding});
}

std::vector<Bits> Actor::with_observed(std::vector<Bits> values) {
  if (token_ && !values.empty()) values[random_.below(values.size())] = *token_;
  return values;
}

std::optional<Op> Actor::random_op(Rank rank, const Licence& licence) {
  const std::size_t array = random_.below(script_.arrays.size());
  const bool has_tile = !atlas_.tile(array, rank).empty();
  const std::uint64_t roll = random_.below(100);
  if (roll < 20) return get(rank, array, licence);
  if (roll < 28) return recall(rank, random_.below(script_.states.size()));
  if (roll < 31) return print(rank);
  if (roll < 37 && script_.mailbox != Access::kClosed) {
    return op::Collect{interpreter_.collect(rank)};
  }
  if (!licence.in_superstep) return std::nullopt;
  if (roll < 42) return gift(rank, kJobLevel, 0, rank);
  if (roll < 48) return post(rank);
  if (roll < 64) return write(rank, array);
  if (roll < 82 && has_tile && licence.may_look) {
    const Box<3> reach = with_halo(rank, array);
    return look(rank, array, reach.size() < 100 ? reach : random_box(random_, reach, 10));
  }
  if (has_tile && licence.may_paint) return paint(rank, array, licence);
  return std::nullopt;
}

std::optional<Op> Actor::get(Rank rank, std::size_t array, const Licence& licence) {
  Cells cells = reachable_cells(rank, array, licence.split);
  if (cells.points.empty()) return std::nullopt;
  std::vector<Bits> expected = read(rank, array, cells);
  return op::Get{array, std::move(cells), std::move(expected)};
}

std::optional<Op> Actor::write(Rank rank, std::size_t array) {
  Cells cells = reachable_cells(rank, array, {});
  if (cells.points.empty()) return std::nullopt;
  const Type type = script_.arrays[array].type;
  const Operation any = random_.one_of(
      {Operation::kPut, Operation::kAdd, Operation::kAdd, Operation::kMin, Operation::kMax});
  op::Write write{array, type == Type::kPlain ? Operation::kPut : any, std::move(cells)};
  write.values = values(type, write.cells.points.size());
  for (std::size_t i = 0; i < write.values.size(); ++i) {
    const Cell target = cell(rank, array, write.cells.points[i]);
    interpreter_.write(rank, write.operation, target, write.values[i]);
  }
  return write;
}

std::optional<Op> Actor::post(Rank rank) {
  if (script_.mailbox == Access::kClosed) return std::nullopt;
  const Level level = script_.mailbox == Access::kOpen ? kJobLevel : script_.shape.pod_level();
  const Range<Rank> group = script_.shape.group(level, rank);
  const op::Post post{group.first + random_.below(group.count),
                      with_observed(values(Type::kInt64, random_.between(1, 3)))};
  for (const Bits value : post.values) interpreter_.post(rank, post.to, value);
  return post;
}

Op Actor::fetch(Rank rank, Level level, std::size_t array) {
  Cells cells{random_points(random_, atlas_.bounds(array, script_.shape.pod_of(rank)))};
  std::erase_if(cells.points, [&](const Point<3>& point) {
    return script_.shape.level_between(rank, cell(rank, array, point).owner) < level;
  });
  std::vector<Bits>& found = fetched_[{rank, array}] = {};
  for (const Point<3>& point : cells.points)
    found.push_back(interpreter_.draft(cell(rank, array, point)));
  return op::Fetch{array, std::move(cells)};
}

Op Actor::read_list(Rank rank, std::size_t array, bool of_ghosts) {
  if (!of_ghosts) return op::ReadList{array, false, fetched_[{rank, array}]};
  const Cells cells{script_.arrays[array].ghosts[index(rank)]};
  return op::ReadList{array, true, read(rank, array, cells, &Interpreter::ghost)};
}

Op Actor::locate(Rank rank) {
  const std::size_t array = random_.below(script_.arrays.size());
  const Box<3>& bounds = atlas_.bounds(array, script_.shape.pod_of(rank));
  const Point<3> point = random_box(random_, bounds, 1).begin;
  const Rank owner = cell(rank, array, point).owner;
  return op::Locate{array, point, owner, atlas_.tile(array, owner)};
}

Op Actor::look(Rank rank, std::size_t array, const Box<3>& box) {
  Cells cells = cells_of(box);
  interpreter_.take_view(rank);
  std::vector<Bits> expected = read(rank, array, cells, &Interpreter::look);
  return op::Look{array, std::move(cells), std::move(expected)};
}

Op Actor::paint(Rank rank, std::size_t array, const Licence& licence) {
  const Box<3>& tile = atlas_.tile(array, rank);
  interpreter_.take_view(rank);
  const bool overwrites = licence.may_overwrite && random_.percent(40);
  const ViewMode buffered = overwrites ? ViewMode::kOverwrite : ViewMode::kWrite;
  op::Paint paint{array, licence.in_place ? ViewMode::kUpdate : buffered,
                  cells_of(random_.percent(30) ? tile : random_box(random_, tile, 8))};
  paint.values = values(script_.arrays[array].type, paint.cells.points.size());
  for (std::size_t i = 0; i < paint.values.size(); ++i) {
    const Cell target = cell(rank, array, paint.cells.points[i]);
    if (paint.mode != ViewMode::kOverwrite) paint.expected.push_back(interpreter_.draft(target));
    interpreter_.paint(target, paint.values[i], licence.in_place);
  }
  Random place(paint.values.front());
  paint.beside.points = points_of(random_box(place, tile, 4));
  std::erase_if(paint.beside.points,
                [&](const Point<3>& at) { return paint.cells.box->contains(at); });
  for (const Point<3>& point : paint.beside.points) {
    paint.expected.push_back(interpreter_.draft(cell(rank, array, point)));
  }
  return paint;
}

void Actor::give(Rank rank, Level level, std::size_t state, Rank root, Block& block) {
  maybe_observe(block);
  block.push_back(gift(rank, level, state, root));
}

Op Actor::gift(Rank rank, Level level, std::size_t state, Rank root) {
  const Source source = script_.states[state];
  const bool is_copied = source >= Source::kGather && source != Source::kSumEach;
  const std::size_t count = random_.between(is_copied ? 0 : 1, 3);
  const std::size_t width = source == Source::kSumEach  ? kRowWidth
                            : source == Source::kArgMax ? 2
                                                        : 1;
  op::Give gift{state, values(Type::kInt64, count * width), root, random_.percent(70)};
  if (source == Source::kArgMax) {
    for (Bits& value : gift.values) value %= 16;  // so that there are ties
  }
  if (source == Source::kSum || source == Source::kSumBefore || source == Source::kSumEach) {
    for (Bits& value : gift.values) {
      const auto whole = static_cast<double>(from_bits<std::int64_t>(value));
      value = to_bits(std::ldexp(whole, random_.below(40)));
    }
  }
  if (is_copied) gift.values = with_observed(std::move(gift.values));
  interpreter_.give(rank, level, gift);
  return gift;
}

Op Actor::recall(Rank rank, std::size_t state) const {
  return op::Recall{state, interpreter_.recall(rank, state)};
}

Op Actor::print(Rank rank) {
  const op::Print print{fmt::format("line {} from rank {}", lines_++, index(rank))};
  interpreter_.print(rank, print.line);
  return print;
}

void Actor::audit(Rank rank, Block& block) {
  for (std::size_t array = 0; array < script_.arrays.size(); ++array) {
    if (atlas_.tile(array, rank).empty()) continue;
    block.push_back(look(rank, array, with_halo(rank, array)));
  }
  for (std::size_t state = 0; state < script_.states.size(); ++state) {
    block.push_back(recall(rank, state));
  }
  if (script_.mailbox != Access::kClosed) block.push_back(op::Collect{interpreter_.collect(rank)});
  block.push_back(print(rank));
}

// One point, a list or a box, at a place that depends on the last value read.
Cells Actor::reachable_cells(Rank rank, std::size_t array, const std::set<Level>& barred) {
  const Shape& shape = script_.shape;
  const Access access = script_.arrays[array].options.access;
  if (access == Access::kClosed) return {};
  Random place(mix(last_read_, random_.next()));
  const Box<3>& bounds = atlas_.bounds(array, shape.pod_of(rank));
  Cells cells;
  if (place.percent(30)) {
    cells = cells_of(random_box(place, bounds, place.one_of({3, 3, 3, 3, 700})));
  } else {
    for (auto count = place.one_of({1, 1, 3, 8}); count > 0; --count) {
      cells.points.push_back(random_box(place, bounds, 1).begin);
    }
  }
  const std::size_t refused = std::erase_if(cells.points, [&](const Point<3>& point) {
    const Level level = shape.level_between(rank, cell(rank, array, point).owner);
    return barred.contains(level) || (access == Access::kOpenInPod && level != shape.pod_level());
  });
  if (refused > 0) cells.box.reset();
  return cells;
}

Box<3> Actor::with_halo(Rank rank, std::size_t array) const {
  Box<3> box = atlas_.tile(array, rank);
  const Halo& halo = script_.arrays[array].options.halo;
  const std::size_t first = 3 - halo.before.size();
  for (std::size_t d = first; d < 3; ++d) {
    box.begin[d] -= halo.before[d - first];
    box.end[d] += halo.after[d - first];
  }
  return box;
}

std::vector<Bits> Actor::read(Rank rank, std::size_t array, const Cells& cells, Sight sight) {
  const Box<3>& bounds = atlas_.bounds(array, script_.shape.pod_of(rank));
  std::vector<Bits> found;
  for (const Point<3>& point : cells.points) {
    const Point<3> inside = wrapped(point, bounds, script_.arrays[array].options.halo.periodic);
    const Sight way = inside == point ? sight : &Interpreter::look_around;
    last_read_ = bounds.contains(inside) ? (interpreter_.*way)(rank, cell(rank, array, inside)) : 0;
    found.push_back(last_read_);
  }
  return found;
}

// Distinct but for rare chance, so a write that is lost or doubled shows. Floats fill their
// mantissas and differ in size, so the order of adds shows too.
std::vector<Bits> Actor::values(Type type, std::size_t count) {
  std::vector<Bits> made(count);
  for (Bits& value : made) {
    value = with_type(type, [bits = random_.next()]<class T>(T) {
      if constexpr (std::is_floating_point_v<T>) {
        return to_bits(static_cast<T>(from_bits<std::int64_t>(bits)) / (1 + bits % 1000));
      } else {
        return to_bits(from_bits<T>(bits));
      }
    });
  }
  return type == Type::kPlain ? with_observed(std::move(made)) : made;
}

Cell Actor::cell(Rank rank, std::size_t array, const Point<3>& point) const {
  return atlas_.cell(array, script_.shape.pod_of(rank), point);
}

}  // namespace polder::sim
