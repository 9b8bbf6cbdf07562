#include "program/interpreter.hpp"

#include <algorithm>
#include <utility>

namespace polder::sim {
namespace {

using core::Operation;

Bits combine(core::Type type, Operation operation, Bits old, Bits value) {
  return with_type(type, [&]<class T>(T) {
    if constexpr (std::is_arithmetic_v<T>) {
      const T a = from_bits<T>(old);
      const T b = from_bits<T>(value);
      if (operation == Operation::kMin) return to_bits(std::min(a, b));
      if (operation == Operation::kMax) return to_bits(std::max(a, b));
      if (operation == Operation::kAdd && std::is_floating_point_v<T>) return to_bits(a + b);
      if (operation == Operation::kAdd) return to_bits(from_bits<T>(old + value));  // wraps
    }
    return value;
  });
}

// They are whole numbers, so 128 bits add them exactly.
Bits sum_of(const std::vector<Bits>& values) {
  __int128 sum = 0;
  for (const Bits value : values) sum += static_cast<__int128>(from_bits<double>(value));
  return to_bits(static_cast<double>(sum));
}

// `values` are in order of rank.
std::vector<Bits> reduce(Source source, const std::vector<Bits>& values) {
  if (source == Source::kMin) return {std::ranges::min(values, {}, from_bits<std::int64_t>)};
  if (source == Source::kMax) return {std::ranges::max(values, {}, from_bits<std::int64_t>)};
  if (source == Source::kArgMax) {
    std::map<Bits, std::set<Bits>> places;
    for (std::size_t i = 0; i < values.size(); i += 2) places[values[i]].insert(values[i + 1]);
    return {*places.rbegin()->second.begin()};
  }
  if (source == Source::kSumEach) {
    std::array<std::vector<Bits>, kRowWidth> columns;
    for (std::size_t i = 0; i < values.size(); ++i) columns[i % kRowWidth].push_back(values[i]);
    std::vector<Bits> sums(kRowWidth);
    std::ranges::transform(columns, sums.begin(), sum_of);
    return sums;
  }
  return source == Source::kSum || source == Source::kSumBefore ? std::vector{sum_of(values)}
                                                                : values;
}

template <class T>
void append(std::vector<T>& to, const std::vector<T>& more) {
  to.insert(to.end(), more.begin(), more.end());
}

}  // namespace

Interpreter::Interpreter(Shape shape, const std::vector<std::size_t>& cells_by_rank)
    : shape_(std::move(shape)) {
  for (const std::size_t cells : cells_by_rank) {
    const Memory zeros(cells);
    members_.push_back({zeros, zeros, zeros, std::vector(shape_.depth(), Tier{.seen = zeros})});
  }
}

void Interpreter::declare_transfer(Level level, Cell from, Cell to) {
  tier(to.owner, level).transfers.emplace_back(from, to);
}

void Interpreter::forget_transfers() {
  for (Member& each : members_) {
    for (Tier& level : each.tiers) level.transfers.clear();
  }
}

void Interpreter::move(Cell from, Cell to) {
  const auto set = [&, value = draft(from)](Memory& memory) {
    memory.resize(std::max(memory.size(), to.slot + 1));
    memory[to.slot] = value;
  };
  Member& owner = member(to.owner);
  set(owner.committed);
  set(owner.own);
  set(owner.draft);
  for (Tier& level : owner.tiers) {
    set(level.seen);
    set(level.published);
  }
}

std::size_t Interpreter::declare_state(Source source) {
  const bool is_list = source >= Source::kGather;
  for (Member& each : members_) each.states.emplace_back(is_list ? 0 : 1);
  sources_.push_back(source);
  return sources_.size() - 1;
}

Bits Interpreter::read(Rank reader, Cell cell) const {
  return reader == cell.owner ? member(reader).committed[cell.slot] : ghost(reader, cell);
}

Bits Interpreter::ghost(Rank reader, Cell cell) const {
  return member(cell.owner).tiers[index(shape_.level_between(reader, cell.owner))].seen[cell.slot];
}

void Interpreter::take_view(Rank rank) {
  Member& viewer = member(rank);
  viewer.has_view = true;
  if (!viewer.early || std::exchange(viewer.early->is_viewed, true)) return;
  viewer.committed = viewer.early->committed;
  viewer.own = viewer.early->own;
  viewer.draft = viewer.early->draft;
}

Bits Interpreter::look(Rank reader, Cell cell) const {
  return reader == cell.owner ? member(reader).own[cell.slot] : look_around(reader, cell);
}

Bits Interpreter::look_around(Rank reader, Cell cell) const {
  const std::optional<Early>& early = member(reader).early;
  if (!early) return ghost(reader, cell);
  return early->seen->at(index(cell.owner))[index(shape_.level_between(reader, cell.owner))]
      .seen[cell.slot];
}

void Interpreter::write(Rank writer, Operation operation, Cell cell, Bits value) {
  const Level level = shape_.level_between(writer, cell.owner);
  tier(writer, level).outbound.writes.push_back({operation, cell, value});
}

void Interpreter::paint(Cell cell, Bits value, bool in_place) {
  member(cell.owner).draft[cell.slot] = value;
  if (in_place) member(cell.owner).own[cell.slot] = value;
}

const std::vector<Bits>& Interpreter::recall(Rank rank, std::size_t state) const {
  return member(rank).states[state];
}

void Interpreter::give(Rank rank, Level level, const op::Give& gift) {
  if (sources_[gift.state] == Source::kOwn) {
    std::vector<Bits>& list = member(rank).states[gift.state];
    if (!gift.append) list.clear();
    append(list, gift.values);
  } else if (sources_[gift.state] != Source::kBroadcast || rank == gift.root) {
    append(tier(rank, level).outbound.gifts[gift.state], gift.values);
  }
}

void Interpreter::post(Rank sender, Rank receiver, Bits value) {
  const Level level = shape_.level_between(sender, receiver);
  tier(sender, level).outbound.letters.push_back({sender, receiver, value});
}

std::vector<Bits> Interpreter::collect(Rank rank) {
  std::vector<Letter> mail = std::exchange(member(rank).mail, {});
  std::ranges::stable_sort(mail, {}, &Letter::from);
  std::vector<Bits> flat;
  for (const Letter& letter : mail) append(flat, {index(letter.from), letter.value});
  return flat;
}

void Interpreter::boundary(Level level, Rank rank) {
  inner_boundaries(level, rank);
  send(level, rank);
  land(level, rank);
}

void Interpreter::arrive(Level level, Rank rank) {
  std::vector<Rank> viewers;
  for (const Rank each : shape_.group(level, rank)) {
    if (member(each).has_view) viewers.push_back(each);
  }
  settle(level, rank);
  if (level != shape_.pod_level()) {
    const auto seen = std::make_shared<std::vector<std::vector<Tier>>>();
    for (const Member& each : members_) seen->push_back(each.tiers);
    for (const Rank each : shape_.group(level, rank)) {
      member(each).early =
          Early{member(each).committed, member(each).own, member(each).draft, seen};
    }
  }
  is_arriving_ = true;
  inner_boundaries(level, rank);
  is_arriving_ = false;
  send(level, rank);
  for (const Rank each : viewers) take_view(each);
}

void Interpreter::wait(Level level, Rank rank) {
  inner_boundaries(level, rank);
  land(level, rank);
}

void Interpreter::settle(Level level, Rank rank) {
  for (const Rank each : shape_.group(level, rank)) {
    Member& owner = member(each);
    owner.has_view = false;
    const std::optional<Early> early = std::exchange(owner.early, std::nullopt);
    if (early && early->is_viewed) apply(early->writes, owner.draft);
  }
}

void Interpreter::inner_boundaries(Level level, Rank rank) {
  if (!is_arriving_) settle(level, rank);
  if (level == shape_.pod_level()) return;
  for (const Rank each : shape_.group(level, rank)) {
    if (each == shape_.group(level + 1, each).first) boundary(level + 1, each);
  }
}

// Each member's inbound writes come out in their fixed order: transfers, then by the writer's rank.
void Interpreter::send(Level level, Rank rank) {
  const Range<Rank> group = shape_.group(level, rank);
  for (const Rank each : group) {
    for (const auto& [from, to] : tier(each, level).transfers) {
      tier(each, level).inbound.writes.push_back({Operation::kPut, to, draft(from)});
    }
  }
  std::map<std::size_t, std::vector<Bits>> gifts;
  for (const Rank each : group) {
    const Traffic sent = std::exchange(tier(each, level).outbound, {});
    for (const Write& write : sent.writes) {
      tier(write.cell.owner, level).inbound.writes.push_back(write);
    }
    for (const Letter& letter : sent.letters) {
      tier(letter.to, level).inbound.letters.push_back(letter);
    }
    for (const auto& [state, values] : sent.gifts) {
      if (sources_[state] == Source::kSumBefore)
        tier(each, level).inbound.gifts[state] = gifts[state];
      append(gifts[state], values);
    }
    if (level == kJobLevel) append(output_, std::exchange(member(each).lines, {}));
  }
  for (const Rank each : group) {
    Tier& here = tier(each, level);
    here.inbound.gifts.insert(gifts.begin(), gifts.end());
    here.published = member(each).draft;
    apply(here.inbound.writes, here.published);
  }
}

void Interpreter::land(Level level, Rank rank) {
  for (const Rank each : shape_.group(level, rank)) {
    Member& owner = member(each);
    Tier& here = tier(each, level);
    const Traffic received = std::exchange(here.inbound, {});
    apply(received.writes, owner.draft);
    if (owner.early) append(owner.early->writes, received.writes);
    append(owner.mail, received.letters);
    for (const auto& [state, values] : received.gifts) {
      owner.states[state] = reduce(sources_[state], values);
    }
    owner.committed = owner.own = owner.draft;
    here.seen = here.published;
    for (const Level inner : shape_.levels()) {
      if (inner > level) tier(each, inner).seen = owner.draft;
    }
  }
}

void Interpreter::apply(const std::vector<Write>& writes, Memory& memory) {
  for (const auto& [operation, cell, value] : writes) {
    memory[cell.slot] = combine(cell.type, operation, memory[cell.slot], value);
  }
}

}  // namespace polder::sim
