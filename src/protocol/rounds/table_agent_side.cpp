#include "protocol/rounds/table_agent_side.hpp"

#include <fmt/core.h>

namespace polder {
namespace {

Bytes item_of(const RoundBuffer& round_buffer, Label label, std::size_t size) {
  const std::optional<Bytes> bytes = round_buffer.find(label);
  if (!bytes || bytes->size() != size) throw Malformed("a round buffer lacks an item");
  return *bytes;
}

bool can_follow(const from_worker::Send& part, const RoundBuffer& round_buffer) {
  const auto holds = [&](Label label, Bytes expected) {
    const std::optional<Bytes> found = round_buffer.find(label);
    return found && chars_in(*found) == chars_in(expected);
  };
  return holds(Label::kClaim, bytes_in(part.tally.claim.doing)) &&
         holds(Label::kPosition, std::as_bytes(std::span(part.position.levels)));
}

}  // namespace

TableAgentSide::TableAgentSide(Table& table, const Shape& shape, Allocator& allocator,
                               Listener listener)
    : table_(table),
      shape_(shape),
      pod_(shape.group(shape.pod_level(), table.ranks().first)),
      allocator_(allocator),
      listener_(std::move(listener)),
      guests_(table.ranks().count) {}

void TableAgentSide::note(Rank rank, const FromWorker& message) {
  if (!keeps_its_turn(message)) return;
  ++guest(rank).said;
  is_piecemeal_ = true;
  const auto* part = std::get_if<from_worker::Send>(&message);
  if (part == nullptr || part->level != shape_.pod_level()) return;
  guest(rank).taken = delivered_ + 1;  // its round buffer only tells its mates
  guest(rank).stands_aside = any_stands_aside_ = true;
}

bool TableAgentSide::carry(Rank rank, const ToWorker& message) {
  if (std::holds_alternative<to_worker::SaveAt>(message) ||
      std::holds_alternative<to_worker::RoomToSave>(message)) {
    ++table_.desk(rank).orders;
  }
  if (std::holds_alternative<to_worker::Demand>(message)) {
    ++table_.desk(rank).orders;
    table_.wake(table_.delivered());  // the turn may be waiting for the one who demands
    table_.wake(table_.all_posted());
    for (const Rank mate : table_.ranks()) table_.wake(table_.desk(mate).posted);
  }
  const auto* delivery = std::get_if<to_worker::Deliver>(&message);
  if (delivery == nullptr || delivery->level != shape_.pod_level()) return false;

  Guest& one = guest(rank);
  const bool is_awaited =
      one.stands_aside || (delivery->total ? any_stands_aside_ || !table_.serves_itself(shape_)
                                           : !delivery->parcels.empty());
  const bool carried = !is_awaited || set_down(rank, *delivery);
  one.senders.clear();
  one.stands_aside = false;
  if (++served_ == guests_.size()) {
    served_ = 0;
    is_piecemeal_ = any_stands_aside_ = false;
    table_.delivered().turn = delivered_ = delivered_ + 1;
    table_.wake(table_.delivered());
  }
  return carried;
}

// The worker has sent its part of this turn, so it is done with the delivery before.
bool TableAgentSide::set_down(Rank rank, const to_worker::Deliver& delivery) {
  const Tally none;
  const TallyItems total(delivery.total ? *delivery.total : none);
  std::size_t bytes = total.room();
  for (const Parcel& parcel : delivery.parcels)
    bytes += RoundBuffer::room_for(size_of(parcel.body));
  const bool fits = !guest(rank).stands_aside && bytes <= RoundBuffer::kMostBytes;

  const Bytes senders = std::as_bytes(std::span(guest(rank).senders));
  Table::Room& room = guest(rank).delivery;
  table_.enlarge(room, RoundBuffer::room_for(senders.size()) +
                           (fits ? bytes : RoundBuffer::room_for(0)) + RoundBuffer::kEmptyBytes);
  table_.desk(rank).delivery = room.offset;
  RoundBuffer round_buffer = table_.round_buffer_at(room.offset);
  round_buffer.add(Label::kMates, senders);
  if (fits) {
    total.add_to(round_buffer);
    for (const Parcel& parcel : delivery.parcels)
      round_buffer.add(label_of(parcel.from), parcel.body);
  } else {
    round_buffer.add(Label::kAside, 0);
  }
  round_buffer.close();
  return fits;
}

// Without one of its workers a seat completes no turn, and its last delivery may not have counted.
void TableAgentSide::collect() {
  if (std::ranges::any_of(guests_, &Guest::gone)) return;
  std::optional<std::pair<Rank, from_worker::Send>> run;
  const auto pass_on = [&] {
    if (run) listener_(run->first, std::move(run->second));
    run.reset();
  };
  for (const Rank rank : table_.ranks()) {
    try {
      const std::optional<RoundBuffer> round_buffer = take(rank, delivered_ + 1);
      if (round_buffer && run && can_follow(run->second, *round_buffer)) {
        add_to(run->second, rank, *round_buffer);
        ++run->second.followers;
        continue;
      }
      pass_on();
      if (round_buffer) run.emplace(rank, read_part(rank, *round_buffer));
    } catch (const Malformed&) {
      return refuse(rank);
    }
  }
  pass_on();
}

std::optional<RoundBuffer> TableAgentSide::take(Rank rank, Turn turn) {
  if (guest(rank).taken == turn || table_.desk(rank).posted.turn < turn) return std::nullopt;
  const RoundBuffer round_buffer = table_.round_buffer_of(rank, turn);
  const Bytes said = item_of(round_buffer, Label::kSaid, sizeof(std::uint64_t));
  if (load_unaligned<std::uint64_t>(said.data()) > guest(rank).said) return std::nullopt;
  guest(rank).taken = turn;
  return round_buffer;
}

from_worker::Send TableAgentSide::read_part(Rank rank, RoundBuffer round_buffer) {
  from_worker::Send part{.level = shape_.pod_level(), .position = read_position(round_buffer)};
  part.tally.claim = {rank,
                      std::string(chars_in(round_buffer.find(Label::kClaim).value_or(Bytes{})))};
  add_to(part, rank, round_buffer);
  return part;
}

// What passes between mates is none of the agent's business.
void TableAgentSide::add_to(from_worker::Send& part, Rank rank, RoundBuffer round_buffer) {
  while (const std::optional<RoundBuffer::Item> item = round_buffer.next()) {
    const auto [label, bytes] = *item;
    const auto peer = static_cast<Rank>(label);
    if (table_.ranks().contains(peer)) {
      if (!part.sources) guest(peer).senders.push_back(rank);
    } else if (pod_.contains(peer)) {
      part.parcels.push_back({rank, peer, to_blob(bytes, allocator_)});
    } else if (label == Label::kSources) {
      if (!part.sources) part.sources.emplace();
      for_each_rank(bytes, [&](Rank source) {
        if (pod_.contains(source) && !table_.ranks().contains(source))
          part.sources->push_back(source);
      });
    } else if (label == Label::kLines) {
      part.tally.lines.push_back({rank, to_blob(bytes, allocator_)});
    } else {
      merge(part.tally, *item, &allocator_);
    }
  }
}

Position TableAgentSide::read_position(const RoundBuffer& round_buffer) const {
  Position position{std::vector<Progress>(shape_.depth())};
  const std::span<std::byte> out = std::as_writable_bytes(std::span(position.levels));
  copy_bytes(item_of(round_buffer, Label::kPosition, out.size()), out.data());
  return position;
}

bool TableAgentSide::is_behind() const {
  bool untaken = false;
  for (const Rank rank : table_.ranks()) {
    const Guest& one = guests_[table_.ranks().offset(rank)];
    if (one.gone || table_.desk(rank).posted.turn <= delivered_) return false;
    untaken = untaken || one.taken <= delivered_;
  }
  return untaken;
}

bool TableAgentSide::keeps_all_waiting() const {
  return guests_.front().taken > delivered_ && table_.idlers() == guests_.size();
}

void TableAgentSide::tell_lead() {
  if (std::exchange(delivered_at_last_look_, delivered_) == delivered_) is_piecemeal_ = true;
  Rank furthest = table_.ranks().first;
  for (const Rank rank : table_.ranks()) {
    if (table_.desk(rank).posted.turn > table_.desk(furthest).posted.turn) furthest = rank;
  }
  tell_lead_of(furthest);
}

void TableAgentSide::dismiss(Rank rank) {
  tell_lead_of(rank);
  guest(rank).gone = true;
}

// A round buffer stays as it is until the turn after it is delivered.
void TableAgentSide::tell_lead_of(Rank rank) {
  const Turn turn = table_.desk(rank).posted.turn;
  if (guest(rank).gone || turn <= guest(rank).taken) return;
  try {
    listener_(rank, from_worker::Ahead{read_position(table_.round_buffer_of(rank, turn))});
  } catch (const Malformed&) {
    refuse(rank);
  }
}

void TableAgentSide::refuse(Rank rank) {
  guest(rank).gone = true;
  listener_(rank, from_worker::Fail{fmt::format(
                      "the memory that rank {} shares with its agent was overwritten. Look for a "
                      "write through a stray pointer, as with AddressSanitizer",
                      index(rank))});
}

}  // namespace polder
