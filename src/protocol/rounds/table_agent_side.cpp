#include "protocol/rounds/table_agent_side.hpp"

#include <fmt/core.h>

#include "model/codec.hpp"

namespace polder {
namespace {

Bytes item_of(const RoundBuffer& round_buffer, Label label, std::size_t size) {
  const std::optional<Bytes> bytes = round_buffer.find(label);
  if (!bytes || bytes->size() != size) throw Malformed("a round buffer lacks an item");
  return *bytes;
}

// Whether the round buffer has nothing to add to the part but parcels and sources.
bool can_follow(const from_worker::Send& part, const RoundBuffer& round_buffer) {
  const auto holds = [&](Label label, Bytes expected) {
    const std::optional<Bytes> found = round_buffer.find(label);
    return found && chars_in(*found) == chars_in(expected);
  };
  return part.sources && holds(Label::kClaim, bytes_in(part.tally.claim.doing)) &&
         holds(Label::kPosition, std::as_bytes(std::span(part.position.levels))) &&
         !round_buffer.find(Label::kLines);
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
}

bool TableAgentSide::carry(Rank rank, const ToWorker& message) {
  if (std::holds_alternative<to_worker::SaveAt>(message) ||
      std::holds_alternative<to_worker::RoomToSave>(message)) {
    ++table_.desk(rank).orders;
  }
  if (std::holds_alternative<to_worker::Demand>(message)) {
    ++table_.desk(rank).orders;
    table_.wake(table_.delivered());  // the turn may be waiting for the one who demands
  }
  const auto* delivery = std::get_if<to_worker::Deliver>(&message);
  if (delivery == nullptr || delivery->level != shape_.pod_level()) return false;

  const bool carried = guest(rank).taken > delivered_ && set_down(rank, *delivery);
  if (++served_ == guests_.size()) {
    served_ = 0;
    is_piecemeal_ = false;
    table_.delivered().turn = delivered_ = delivered_ + 1;
    table_.wake(table_.delivered());
  }
  return carried;
}

// The worker has posted this turn, so it is done with the delivery before.
bool TableAgentSide::set_down(Rank rank, const to_worker::Deliver& delivery) {
  Table::Room& room = guest(rank).delivery;
  const auto new_round_buffer = [&](std::size_t item_bytes) {
    table_.enlarge(room, item_bytes + RoundBuffer::kEmptyBytes);
    table_.desk(rank).delivery = room.offset;
    return table_.round_buffer_at(room.offset);
  };
  if (delivery.total) {
    const Frame frame = encode(delivery);
    const bool fits = fits_a_round_buffer(frame);
    RoundBuffer round_buffer =
        new_round_buffer(fits ? RoundBuffer::room_for(frame.header.size()) : 0);
    if (fits) round_buffer.add(Label::kMessage, bytes_in(frame.header));
    round_buffer.close();
    return fits;
  }

  // In a closed round, a worker looks here only for its sources at other seats.
  if (delivery.parcels.empty()) return true;
  std::size_t bytes = 0;
  for (const Parcel& parcel : delivery.parcels)
    bytes += RoundBuffer::room_for(size_of(parcel.body));
  RoundBuffer round_buffer = new_round_buffer(bytes);
  for (const Parcel& parcel : delivery.parcels) {
    auto out = round_buffer.add(label_of(parcel.from), size_of(parcel.body)).begin();
    for (const Piece& piece : parcel.body) {
      out = std::copy_n(piece->bytes().begin(), piece->size(), out);
    }
  }
  round_buffer.close();
  return true;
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
        read_traffic(rank, *round_buffer, run->second);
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

from_worker::Send TableAgentSide::read_part(Rank rank, RoundBuffer round_buffer) const {
  if (const auto message = round_buffer.find(Label::kMessage)) {
    auto part = decode<from_worker::Send>(chars_in(*message));
    if (part.followers > 0) throw Malformed("a round buffer speaks for other ranks");
    return part;
  }
  from_worker::Send part{.level = shape_.pod_level(), .position = read_position(round_buffer)};
  if (const auto claim = round_buffer.find(Label::kClaim)) {
    part.tally.claim = {rank, std::string(chars_in(*claim))};
  }
  if (const auto lines = round_buffer.find(Label::kLines)) {
    part.tally.lines = {{rank, to_blob(*lines, allocator_)}};
  }
  if (round_buffer.find(Label::kSources)) part.sources.emplace();
  read_traffic(rank, round_buffer, part);
  return part;
}

// What passes between mates is none of the agent's business.
void TableAgentSide::read_traffic(Rank rank, RoundBuffer round_buffer,
                                  from_worker::Send& part) const {
  const auto is_elsewhere = [&](Rank peer) {
    return pod_.contains(peer) && !table_.ranks().contains(peer);
  };
  while (const std::optional<RoundBuffer::Item> item = round_buffer.next()) {
    const auto [label, bytes] = *item;
    if (label == Label::kSources && part.sources) {
      for (std::size_t at = 0; at + sizeof(Rank) <= bytes.size(); at += sizeof(Rank)) {
        const auto source = load_unaligned<Rank>(&bytes[at]);
        if (is_elsewhere(source)) part.sources->push_back(source);
      }
    } else if (const auto peer = static_cast<Rank>(label); is_elsewhere(peer)) {
      part.parcels.push_back({rank, peer, to_blob(bytes, allocator_)});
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
