#include "worker/rounds/round_carrier.hpp"

namespace polder::worker {

TableWorkerSide* RoundCarrier::table_for(Level level) {
  return level == agent_.shape().pod_level() ? agent_.place() : nullptr;
}

Blob RoundCarrier::send(Part part, const std::string& doing, const ParcelPacker& parcels) {
  TableWorkerSide* const table = table_for(part.level);
  if (table != nullptr) {
    is_closed_ = part.sources.has_value();
    if (is_closed_) sources_.assign(part.sources->begin(), part.sources->end());
  }
  Blob own;
  if (table == nullptr || !post(*table, part, doing, parcels)) {
    own = send_over_line(part, doing, parcels);
    if (table != nullptr) table->stand_aside(part.position);
  }
  if (table != nullptr && !part.may_lead) table->hold_turn();
  return own;
}

bool RoundCarrier::post(TableWorkerSide& table, const Part& part, const std::string& doing,
                        const ParcelPacker& parcels) {
  if (!part.publication.empty()) return false;
  const TallyItems tally(part.tally);
  const Bytes sources = std::as_bytes(part.sources.value_or(std::span<const Rank>()));
  const std::size_t room = RoundBuffer::room_for(doing.size()) +
                           RoundBuffer::room_for(sources.size()) + tally.room() + parcels.room();
  if (room > RoundBuffer::kMostBytes) return false;
  RoundBuffer round_buffer = table.begin(part.position, room);
  round_buffer.add(Label::kClaim, bytes_in(doing));
  if (part.sources) round_buffer.add(Label::kSources, sources);
  tally.add_to(round_buffer);
  parcels.pack_into(round_buffer);
  table.post(round_buffer);
  return true;
}

Blob RoundCarrier::send_over_line(Part& part, const std::string& doing,
                                  const ParcelPacker& parcels) {
  const Rank self = agent_.rank();
  from_worker::Send message{.level = part.level,
                            .position = part.position,
                            .parcels = parcels.pack(self),
                            .tally = std::move(part.tally),
                            .publication = std::move(part.publication),
                            .withheld_bytes = part.withheld_bytes};
  message.tally.claim = {self, doing};
  message.loop_mark = agent_.loop_mark;
  if (part.sources) message.sources.emplace(part.sources->begin(), part.sources->end());
  Blob own;
  if (const auto at = std::ranges::find(message.parcels, self, &Parcel::to);
      at != message.parcels.end()) {
    own = std::move(at->body);
    message.parcels.erase(at);
  }
  agent_.send(std::move(message));
  return own;
}

void RoundCarrier::receive(Level level, Round round, const std::string& doing, Received& into) {
  TableWorkerSide* const table = table_for(level);
  if (table == nullptr) return read_line(level, round, into);
  if (!is_closed_) into.total.emplace();
  const bool has_all =
      is_closed_ ? read_sources(*table, doing, into) : read_all_mates(*table, doing, into);
  if (!has_all) read_delivery(*table, round, doing, into);
  table->end_turn();
}

bool RoundCarrier::read_sources(TableWorkerSide& table, const std::string& doing, Received& into) {
  bool has_all = read_parcel_of(agent_.rank(), table, doing, into);
  for (const Rank source : sources_) {
    has_all &= table.mates().contains(source) && read_parcel_of(source, table, doing, into);
  }
  return has_all;
}

bool RoundCarrier::read_parcel_of(Rank mate, TableWorkerSide& table, const std::string& doing,
                                  Received& into) {
  const std::optional<RoundBuffer> part = table.part_of(mate, doing);
  const std::optional<Bytes> parcel = part ? part->find(label_of(agent_.rank())) : std::nullopt;
  if (parcel) into.parcels.push_back({mate, BlobReader(*parcel)});
  return part.has_value();
}

bool RoundCarrier::read_all_mates(TableWorkerSide& table, const std::string& doing,
                                  Received& into) {
  if (!table.serves_itself()) return false;
  table.await_all_parts();
  for (const Rank mate : table.mates()) {
    std::optional<RoundBuffer> part = table.part_of(mate, doing);
    if (!part) {
      into.parcels.clear();
      into.total.emplace();
      return false;
    }
    while (const std::optional<RoundBuffer::Item> item = part->next()) {
      if (item->label == label_of(agent_.rank()))
        into.parcels.push_back({mate, BlobReader(item->bytes)});
      if (item->label == Label::kLines) table.hold_turn();  // or a failure could overtake them
      merge(*into.total, *item);
    }
  }
  return true;
}

void RoundCarrier::read_delivery(TableWorkerSide& table, Round round, const std::string& doing,
                                 Received& into) {
  RoundBuffer delivery = table.delivery();
  while (const std::optional<RoundBuffer::Item> item = delivery.next()) {
    if (item->label < Label::kSaid) {
      into.parcels.push_back({static_cast<Rank>(item->label), BlobReader(item->bytes)});
    } else if (item->label == Label::kMates) {
      for_each_rank(item->bytes, [&](Rank mate) { read_parcel_of(mate, table, doing, into); });
    } else if (item->label == Label::kAside) {
      read_line(agent_.shape().pod_level(), round, into);
    } else {
      merge(into.total.value(), *item);
    }
  }
}

void RoundCarrier::read_line(Level level, Round round, Received& into) {
  to_worker::Deliver delivery = agent_.await_delivery(level, round);
  into.total = std::move(delivery.total);
  into.bodies = std::move(delivery.parcels);
  for (const Parcel& parcel : into.bodies)
    into.parcels.push_back({parcel.from, BlobReader(parcel.body)});
}

}  // namespace polder::worker
