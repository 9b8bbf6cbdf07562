// A boundary is one round at each level on the way out, which carries that level's writes and
// transfers, and one at each level on the way back in, if the outer ones changed what it shows.
#include "worker/rounds/boundaries.hpp"

#include <ranges>

#include "model/codec.hpp"
#include "model/spaces.hpp"

namespace polder::worker {

Boundaries::Boundaries(AgentConnection& agent, Catalog& catalog)
    : agent_(agent),
      catalog_(catalog),
      in_flight_(agent.shape().depth()),
      changed_at_(agent.shape().pod_level()) {
  const std::size_t depth = agent.shape().depth();
  control_.position.levels.resize(depth);
  control_.outbox = Outbox(depth);
  control_.changed.resize(depth);
  control_.published.resize(depth);
}

void Boundaries::pass(Level level, const std::string& doing, Collectives collectives) {
  has_passed_ = true;
  commit_views();
  pass_inner_outward(level, doing);
  send_outward(level, doing, std::move(collectives));
  receive_outward(level, doing, false);
  pass_inward(doing);
  publisher_.reveal_popular();
}

// Sibling groups may differ in whether they split, so only the inner rounds' claims say so.
void Boundaries::arrive(Level level, const std::string& doing, Collectives collectives,
                        const Excerpt& excerpt) {
  const bool in_pod = level == agent_.shape().pod_level();
  splits_pod_ = in_pod;
  has_split_pod_ |= in_pod;
  if (in_pod) {
    publisher_.reveal_all();
    for (SharedArray& array : catalog_.arrays()) {
      if (array.tile().has_writable_view()) control_.changed[index(level)].insert(array.id());
    }
  } else {
    commit_views();
    pass_inner_outward(level, "arriving early, " + doing);
  }
  send_outward(level, doing, std::move(collectives), excerpt);
  if (has_peers(level)) {
    for (const core::ArrayId id : catalog_.traffic(level).watched) {
      SharedArray& array = catalog_[id];
      in_flight_[index(level)].frozen.try_emplace(
          id, array.tile().snapshot(agent_.allocator(), Purpose::kPublication),
          array.element().type);
    }
  }
  if (!in_pod) {
    pass_inward("arriving early, " + doing);
    publisher_.reveal_popular();
  } else if (agent_.place()) {
    agent_.place()->make_way();
  }
}

void Boundaries::wait(Level level, const std::string& doing) {
  commit_views();
  pass_inner_outward(level, doing);
  receive_outward(level, doing, true);
  pass_inward(doing);
  splits_pod_ = false;
  publisher_.reveal_popular();
}

void Boundaries::pass_last(const std::string& doing) {
  pass_inner_outward(kJobLevel, doing);
  send_outward(kJobLevel, doing, {}, {}, true);
  receive(kJobLevel, doing);
}

// Each cell travels at the level between its two owners, so only those that change pods are logged.
void Boundaries::relayout(Level level, const std::string& doing,
                          std::span<const Relayout> changes) {
  publisher_.prepare_relayout(changes);
  std::vector<Tile> old = catalog_.relayout(changes);
  for (const Relayout& change : std::views::reverse(changes)) {
    control_.outbox.hand_over(catalog_[change.array], old.back(), agent_.allocator());
    old.back().clear();  // a window's memory would outlast it
    old.pop_back();
    mark_changed(change.array);
  }
  for (std::size_t at = agent_.shape().depth(); at-- > index(level);) {
    const auto inner = static_cast<Level>(at);
    if (!has_peers(inner)) continue;
    Batch batch = control_.outbox.take(inner);
    const auto no_route = [](const Route&) { return false; };
    send(inner, doing, {.wrote = true}, {no_route, std::move(batch.records)}, false);
    receive(inner, doing);
  }
  if (has_peers(level)) show_changes(level, doing);
  changed_at_ = level;
  pass_inward(doing);
  publisher_.reveal_popular();
}

void Boundaries::begin_swap(Level level, std::span<const core::Packet> packets,
                            std::span<const int> sources) {
  for (const core::Packet& packet : packets) {
    for (const Bytes part : packet.parts) {
      control_.outbox.post(level, static_cast<Rank>(packet.rank), kPacketTarget, 1, part,
                           agent_.allocator());
    }
  }
  Packets old = std::exchange(packets_, {});  // whose memory is warm
  for (const int source : sources) {
    const auto rank = static_cast<Rank>(source);
    (packets_[rank] = std::move(old[rank])).clear();
  }
  swapping_ = level;
}

std::vector<Bytes> Boundaries::end_swap() {
  swapping_.reset();
  std::vector<Bytes> packets;
  for (const auto& [source, bytes] : packets_) packets.push_back(bytes_in(bytes));
  return packets;
}

SavePoint Boundaries::count_superstep(Level level) {
  Superstep& finished = control_.position[level].superstep;
  finished = finished + 1;
  return {level, finished};
}

void Boundaries::commit_views() {
  expire_views();
  for (SharedArray& array : catalog_.arrays()) {
    if (!array.tile().has_writable_view()) continue;
    array.tile().commit();
    mark_changed(array.id());
  }
}

void Boundaries::mark_changed(core::ArrayId array) {
  for (auto& changed : control_.changed) changed.insert(array);
}

void Boundaries::pass_inner_outward(Level level, const std::string& doing) {
  for (std::size_t inner = agent_.shape().depth() - 1; inner > index(level); --inner) {
    send_outward(static_cast<Level>(inner), doing, {});
    receive_outward(static_cast<Level>(inner), doing, false);
  }
}

void Boundaries::pass_inward(const std::string& doing) {
  const Level pod_level = agent_.shape().pod_level();
  for (Level inner = std::exchange(changed_at_, pod_level) + 1; inner <= pod_level;
       inner = inner + 1) {
    show_changes(inner, doing);
  }
}

void Boundaries::send_outward(Level level, const std::string& doing, Collectives collectives,
                              const Excerpt& excerpt, bool last) {
  const bool closed = may_close(level) && collectives.by_result.empty() && !last;
  Batch batch = control_.outbox.take(level);
  auto& changed = control_.changed[index(level)];
  const auto carries = [&](const Route& route) {
    return !last && (!route.halo || changed.contains(route.array));  // nobody reads after the last
  };
  send(level, doing,
       make_tally(batch.wrote, std::move(collectives), batch.lines,
                  agent_.shape().group(level, agent_.rank()).count, agent_.allocator()),
       {.carries = carries,
        .records = std::move(batch.records),
        .has_packets = swapping_ == level,
        .excerpt = excerpt},
       closed);
  changed.clear();
}

void Boundaries::receive_outward(Level level, const std::string& doing, bool was_split) {
  const std::optional<Tally> total = receive(level, doing);
  FrozenTiles frozen = std::exchange(in_flight_[index(level)].frozen, {});
  if (total) {
    for (const auto& [state, collective] : total->collectives.by_result) {
      catalog_[state].edit() = result_of(*total, state);
    }
  }
  const bool wrote = total && total->wrote;
  if (wrote || catalog_.traffic(level).transfers_show_inside) changed_at_ = level;
  if (!has_peers(level) || !(wrote || catalog_.traffic(level).transfers_show)) return;

  // What the others have just been shown lacks this boundary's writes.
  if (!publishes_with_rounds(level) && !catalog_.traffic(level).has_halos) return;
  if (!was_split) return show_changes(level, doing);
  const auto carries = [&](const Route& route) {
    return route.halo && written_.contains(route.array);
  };
  send(level, doing, {}, {carries, {}, &frozen}, may_close(level));
  receive(level, doing);
}

void Boundaries::show_changes(Level level, const std::string& doing) {
  auto& changed = control_.changed[index(level)];
  const auto carries = [&](const Route& route) {
    return route.halo && changed.contains(route.array);
  };
  send(level, doing, {}, {carries}, may_close(level));
  changed.clear();
  receive(level, doing);
}

// Other pods may replay a round, and a split boundary shows values that no tile keeps.
bool Boundaries::publishes_with_rounds(Level level) const {
  return level != agent_.shape().pod_level() || splits_pod_;
}

bool Boundaries::may_close(Level level) const {
  const Traffic& traffic = catalog_.traffic(level);
  return (traffic.declared || swapping_) && !traffic.undeclared;
}

void Boundaries::send(Level level, const std::string& doing, Tally tally, Cargo cargo,
                      bool closed) {
  POLDER_ASSERT(!split(level));
  const Traffic& traffic = catalog_.traffic(level);
  Allocator& allocator = agent_.allocator();
  control_.position[level].sent = control_.position[level].sent + 1;
  cargo.even_if_empty = closed;
  const bool is_at_table = closed && level == agent_.shape().pod_level() && agent_.place() &&
                           swapping_ != level && !catalog_.has_bulky_pod_traffic();
  in_flight_[index(level)].is_at_table = is_at_table;
  if (is_at_table) return post(*agent_.place(), doing, tally, cargo);

  tally.claim = {agent_.rank(), doing};
  from_worker::Send message{.level = level, .position = position(), .tally = std::move(tally)};
  if (closed) {
    message.sources.emplace(traffic.sources.begin(), traffic.sources.end());
    if (cargo.has_packets) {
      for (const auto& [source, bytes] : packets_) message.sources->push_back(source);
    }
  }

  for (const core::ArrayId id : traffic.watched) {
    // Writes cause a second round, and nobody reads what the first one published.
    if (message.tally.wrote || !has_peers(level) || !catalog_[id].open_at(level) ||
        !publishes_with_rounds(level))
      continue;
    message.publication[space_id(SpaceKind::kArray, index(id))] =
        cargo.frozen ? Version{cargo.frozen->at(id).snapshot(allocator)}
                     : catalog_[id].tile().publish(allocator);
  }
  for (auto& [peer, body] : pack(catalog_, traffic, cargo, allocator)) {
    if (peer == agent_.rank()) {
      in_flight_[index(level)].own_parcel = std::move(body);
    } else {
      message.parcels.push_back({agent_.rank(), peer, std::move(body)});
    }
  }
  agent_.send(std::move(message));
}

// A level with open arrays has no closed rounds, so there is nothing to publish.
void Boundaries::post(TableWorkerSide& place, const std::string& doing, const Tally& tally,
                      const Cargo& cargo) {
  const Level level = agent_.shape().pod_level();
  const Traffic& traffic = catalog_.traffic(level);
  const std::string lines = text_of(tally.lines);
  const Bytes sources = std::as_bytes(std::span(traffic.sources));
  RoundBuffer round_buffer = place.begin(
      position(), RoundBuffer::room_for(doing.size()) + RoundBuffer::room_for(sources.size()) +
                      RoundBuffer::room_for(lines.size()) +
                      round_buffer_bytes(catalog_, traffic, cargo, agent_.rank()));
  round_buffer.add(Label::kClaim, bytes_in(doing));
  round_buffer.add(Label::kSources, sources);
  if (!lines.empty()) round_buffer.add(Label::kLines, bytes_in(lines));
  in_flight_[index(level)].own_parcel =
      pack_onto(round_buffer, catalog_, traffic, cargo, agent_.rank(), agent_.allocator());
  place.post(round_buffer);
}

std::optional<Tally> Boundaries::receive(Level level, const std::string& doing) {
  Progress& progress = control_.position[level];
  InFlight& in_flight = in_flight_[index(level)];
  const Traffic& traffic = catalog_.traffic(level);
  to_worker::Deliver delivery;
  parcels_.clear();
  if (in_flight.is_at_table) {
    for (const Rank source : traffic.sources) {
      parcels_.push_back({source, BlobReader(agent_.place()->parcel_from(source, doing))});
    }
    agent_.place()->end_turn();
  } else {
    delivery = agent_.await_delivery(level, progress.sent);
    for (const Parcel& parcel : delivery.parcels) {
      parcels_.push_back({parcel.from, BlobReader(parcel.body)});
    }
  }
  const Blob own = std::exchange(in_flight.own_parcel, {});
  if (!own.empty()) parcels_.push_back({agent_.rank(), BlobReader(own)});

  if (level == agent_.shape().pod_level()) publisher_.withdraw();
  written_.clear();
  unpack(catalog_, traffic, parcels_, in_flight.frozen, written_, packets_);
  for (const core::ArrayId array : written_) mark_changed(array);
  progress.passed = progress.sent;
  control_.published[index(level)] = catalog_.arrays().size();
  // A mate may be through an outer boundary, and read, while this worker still waits in it. If that
  // boundary changes the tiles, it ends with a later round.
  if (!publishes_with_rounds(level)) {
    publisher_.offer(progress.passed);
  } else if (level == agent_.shape().pod_level()) {
    publisher_.leave_to_agent(progress.passed);
  }
  return std::move(delivery.total);
}

const Boundaries::Control& Boundaries::save(Snapshot& state) {
  for (const Level level : agent_.shape().levels()) {
    if (!split(level)) continue;
    InFlight& in_flight = in_flight_[index(level)];
    store_string(state[space_id(SpaceKind::kOwnParcel, 0, level)],
                 chars_in(to_bytes(in_flight.own_parcel)), agent_.allocator());
    for (auto& [id, tile] : in_flight.frozen) {
      state[space_id(SpaceKind::kFrozen, index(id), level)] = tile.snapshot(agent_.allocator());
    }
  }
  return control_;
}

void Boundaries::take_over(Control control) {
  control_.position = std::move(control.position);
  for (const Level level : agent_.shape().levels()) {
    Batch waiting = control.outbox.take(level);
    if (split(level) || !waiting.records.empty()) {
      throw UsageError("cannot take over a save that has writes or messages on their way");
    }
    for (Line& line : waiting.lines) control_.outbox.print(std::move(line));
  }
}

void Boundaries::restore(Control control, Snapshot& state) {
  control_ = std::move(control);
  for (const Level level : agent_.shape().levels()) {
    if (!split(level)) continue;
    InFlight& in_flight = in_flight_[index(level)];
    in_flight.own_parcel =
        to_blob(bytes_in(load_string(state[space_id(SpaceKind::kOwnParcel, 0, level)])));
    if (!has_peers(level)) continue;
    for (const core::ArrayId id : catalog_.traffic(level).watched) {
      in_flight.frozen.try_emplace(id, state[space_id(SpaceKind::kFrozen, index(id), level)],
                                   catalog_[id].element().type);
    }
  }
  // If the pod's boundary was split, the agent has that round from the save, and keeps it.
  publisher_.offer(position().levels.back().passed);
}

}  // namespace polder::worker
