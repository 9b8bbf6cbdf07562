#include "protocol/porter.hpp"

#include <fmt/core.h>

#include "model/codec.hpp"

namespace polder {
namespace {

template <class T>
std::vector<T> values_in(Bytes bytes) {
  std::vector<T> values(bytes.size() / sizeof(T));
  const std::span<std::byte> out = std::as_writable_bytes(std::span(values));
  copy_bytes(bytes.first(out.size()), out.data());
  return values;
}

template <class T>
std::vector<T> values_in(const Tray& tray, Label label, std::size_t count) {
  const std::optional<Bytes> bytes = tray.find(label);
  if (!bytes || bytes->size() != count * sizeof(T)) throw Malformed("a tray lacks an item");
  return values_in<T>(*bytes);
}

}  // namespace

Porter::Porter(Table& table, const Shape& shape, Allocator& allocator, Listener listener)
    : table_(table),
      shape_(shape),
      allocator_(allocator),
      listener_(std::move(listener)),
      guests_(table.ranks().count) {}

void Porter::note(Rank rank, const FromWorker& message) {
  guest(rank).said += keeps_its_turn(message);
}

bool Porter::carry(Rank rank, const ToWorker& message) {
  if (std::holds_alternative<to_worker::SaveAt>(message) ||
      std::holds_alternative<to_worker::RoomToSave>(message)) {
    ++table_.desk(rank).save_orders;
  }
  const auto* delivery = std::get_if<to_worker::Deliver>(&message);
  if (delivery == nullptr || delivery->level != shape_.pod_level()) return false;

  const bool carried = guest(rank).taken > delivered_ && set_down(rank, *delivery);
  if (++served_ == guests_.size()) {
    served_ = 0;
    table_.delivered().turn = delivered_ = delivered_ + 1;
    table_.wake(table_.delivered());
  }
  return carried;
}

// The worker has posted this turn, so it is done with the delivery before.
bool Porter::set_down(Rank rank, const to_worker::Deliver& delivery) {
  Table::Room& room = guest(rank).delivery;
  const auto new_tray = [&](std::size_t item_bytes) {
    table_.enlarge(room, item_bytes + Tray::kEmptyBytes);
    table_.desk(rank).delivery = room.offset;
    return table_.tray_at(room.offset);
  };
  if (delivery.total) {
    const Frame frame = encode(delivery);
    const bool fits = fits_a_tray(frame);
    Tray tray = new_tray(fits ? Tray::room_for(frame.header.size()) : 0);
    if (fits) tray.add(Label::kMessage, bytes_in(frame.header));
    tray.close();
    return fits;
  }

  // In a closed round, a worker looks here only for its sources at other seats.
  if (delivery.parcels.empty()) return true;
  std::size_t bytes = 0;
  for (const Parcel& parcel : delivery.parcels) bytes += Tray::room_for(size_of(parcel.body));
  Tray tray = new_tray(bytes);
  for (const Parcel& parcel : delivery.parcels) {
    auto out = tray.add(label_of(parcel.from), size_of(parcel.body)).begin();
    for (const Piece& piece : parcel.body) {
      out = std::copy_n(piece->bytes().begin(), piece->size(), out);
    }
  }
  tray.close();
  return true;
}

// Without one of its workers a seat completes no turn, and its last delivery may not have counted.
void Porter::collect() {
  if (std::ranges::any_of(guests_, &Guest::gone)) return;
  const Turn turn = delivered_ + 1;
  for (const Rank rank : table_.ranks()) {
    if (guest(rank).taken == turn || table_.desk(rank).posted.turn < turn) continue;
    try {
      take(rank, turn);
    } catch (const Malformed&) {
      refuse(rank);
    }
  }
}

void Porter::take(Rank rank, Turn turn) {
  const Tray tray = table_.tray_of(rank, turn);
  if (values_in<std::uint64_t>(tray, Label::kSaid, 1).front() > guest(rank).said) return;
  guest(rank).taken = turn;
  listener_(rank, read_part(rank, tray));
}

from_worker::Send Porter::read_part(Rank rank, Tray tray) const {
  from_worker::Send part{.level = shape_.pod_level(), .position = read_position(tray)};
  const Range<Rank> pod = shape_.group(part.level, rank);
  const auto is_elsewhere = [&](Rank peer) {
    return pod.contains(peer) && !table_.ranks().contains(peer);
  };
  while (const std::optional<Tray::Item> item = tray.next()) {
    const auto [label, bytes] = *item;
    const auto peer = static_cast<Rank>(label);
    if (label == Label::kMessage) return decode<from_worker::Send>(chars_in(bytes));
    if (label == Label::kClaim) {
      part.tally.claim = {rank, std::string(chars_in(bytes))};
    } else if (label == Label::kSources) {
      part.sources = values_in<Rank>(bytes);
      std::erase_if(*part.sources, std::not_fn(is_elsewhere));
    } else if (label == Label::kLines) {
      part.tally.lines = decode<std::vector<Line>>(chars_in(bytes));
    } else if (is_elsewhere(peer)) {
      part.parcels.push_back({rank, peer, to_blob(bytes, allocator_)});
    }
  }
  return part;
}

Position Porter::read_position(const Tray& tray) const {
  return {values_in<Progress>(tray, Label::kPosition, shape_.depth())};
}

bool Porter::is_behind() const {
  bool untaken = false;
  for (const Rank rank : table_.ranks()) {
    const Guest& one = guests_[table_.ranks().offset(rank)];
    if (one.gone || table_.desk(rank).posted.turn <= delivered_) return false;
    untaken = untaken || one.taken <= delivered_;
  }
  return untaken;
}

void Porter::tell_lead() {
  Rank furthest = table_.ranks().first;
  for (const Rank rank : table_.ranks()) {
    if (table_.desk(rank).posted.turn > table_.desk(furthest).posted.turn) furthest = rank;
  }
  tell_lead_of(furthest);
}

void Porter::dismiss(Rank rank) {
  tell_lead_of(rank);
  guest(rank).gone = true;
}

// A tray stays as it is until the turn after it is delivered.
void Porter::tell_lead_of(Rank rank) {
  const Turn turn = table_.desk(rank).posted.turn;
  if (guest(rank).gone || turn <= guest(rank).taken) return;
  try {
    listener_(rank, from_worker::Ahead{read_position(table_.tray_of(rank, turn))});
  } catch (const Malformed&) {
    refuse(rank);
  }
}

void Porter::refuse(Rank rank) {
  guest(rank).gone = true;
  listener_(rank, from_worker::Fail{fmt::format(
                      "the memory that rank {} shares with its agent was overwritten. Look for a "
                      "write through a stray pointer, as with AddressSanitizer",
                      index(rank))});
}

}  // namespace polder
