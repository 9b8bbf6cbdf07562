// A boundary is one round at each level on the way out, which carries that level's writes and
// transfers, and one at each level on the way back in, if the outer ones changed what it shows.
#include "worker/rounds/boundaries.hpp"

#include <fmt/core.h>

#include <ranges>

#include "model/codec.hpp"
#include "model/reserved_results.hpp"
#include "model/spaces.hpp"
#include "model/timeline.hpp"
#include "worker/loops/stretches.hpp"
#include "worker/rounds/tallied_writes.hpp"
#include "worker/rounds/unpack.hpp"
#include "worker/saves/control_spaces.hpp"

namespace polder::worker {
namespace {

// An empty collective for no state. After writes, the members of a pod that have split its boundary
// need a second round, which the others must then take too.
constexpr core::StateId kSomeMemberSplits{};

bool no_route(const Route&) { return false; }

}  // namespace

Boundaries::Boundaries(AgentConnection& agent, Catalog& catalog)
    : agent_(agent),
      catalog_(catalog),
      published_kinds_(agent.shape().depth(), read_kinds_),
      in_flight_(agent.shape().depth()),
      changed_at_(agent.shape().pod_level()) {
  const std::size_t depth = agent.shape().depth();
  control_.position.levels.resize(depth);
  control_.outbox = Outbox(depth);
  control_.changed.resize(depth);
  control_.published.resize(depth);
}

void Boundaries::pass(Level level, const std::string& doing, Collectives collectives,
                      const Requests& requests) {
  has_passed_ = true;
  commit_views();
  pass_inner_outward(level, doing);
  send_outward(level, doing, std::move(collectives), requests);
  receive_outward(level, doing, false, requests);
  pass_inward(doing);
  publisher_.reveal_popular();
}

// Sibling groups may differ in whether they split, so only the inner rounds' claims say so.
void Boundaries::arrive(Level level, const std::string& doing, Collectives collectives,
                        const Requests& requests, const Excerpt& excerpt, Views views) {
  const bool in_pod = level == agent_.shape().pod_level();
  const bool keeps_views = in_pod || views == Views::kStayOpen;
  if (serves_fields(level))
    fields_.hold_all();  // or a first use before wait() would go unannounced
  on_demand_.publish_late();
  splits_job_ = level == kJobLevel;
  splits_pod_ = keeps_views;
  has_split_pod_ |= in_pod;
  keeps_views ? show_open_views() : commit_views();
  if (in_pod && catalog_.traffic(level).undeclared) {
    collectives.by_result[kSomeMemberSplits] = {Collective::Kind::kGather};
  }
  lands_early_ = keeps_views && !in_pod;
  if (!in_pod) pass_inner_outward(level, "arriving early, " + doing);
  send_outward(level, doing, std::move(collectives), requests, excerpt);
  splits_job_ = false;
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
    splits_pod_ = lands_early_ = false;
    if (has_open_views_) early_writes_.take_back();
    publisher_.reveal_popular();
  } else if (agent_.place()) {
    agent_.place()->make_way();
  }
}

void Boundaries::wait(Level level, const std::string& doing, const Requests& requests) {
  commit_views();
  pass_inner_outward(level, doing);
  receive_outward(level, doing, true, requests);
  pass_inward(doing);
  splits_pod_ = false;
  publisher_.reveal_popular();
}

void Boundaries::pass_last(const std::string& doing) {
  pass_inner_outward(kJobLevel, doing);
  send_outward(kJobLevel, doing, {}, {}, {}, true);
  receive(kJobLevel, doing);
}

void Boundaries::publish_again(const std::string& doing) {
  further_round(kJobLevel, doing, {}, {}, nullptr);
  on_demand_.show(position()[kJobLevel].passed, false);
}

bool Boundaries::lacks_kinds() const {
  const core::ReadKinds missing = read_kinds_ & ~published_kinds_.front();
  const auto is_missing = [&](const SharedArray& array) {
    return array.open_at(kJobLevel) && (missing & array.read_kind()) != 0;
  };
  return missing != 0 &&
         (serves_fields(kJobLevel) || std::ranges::any_of(catalog_.arrays(), is_missing));
}

void Boundaries::publish_new_kinds(const std::string& doing) {
  publish_again(doing);
  changed_at_ = kJobLevel;
  pass_inward(doing);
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
    send(inner, doing, {.wrote = true}, {no_route, std::move(batch.records)}, false);
    receive(inner, doing);
  }
  if (has_peers(level)) show_changes(level, doing);
  if (level == kJobLevel) on_demand_.show(position()[level].passed, serves_fields(level));
  changed_at_ = level;
  pass_inward(doing);
  publisher_.reveal_popular();
}

void Boundaries::begin_swap(Level level, std::span<const core::Packet> packets,
                            std::span<const int> sources) {
  outgoing_packets_ = packets;
  incoming_packets_.expect(sources);
  swapping_ = level;
}

std::vector<core::Packet> Boundaries::end_swap() {
  swapping_.reset();
  return incoming_packets_.packets();
}

SavePoint Boundaries::count_superstep(Level level) {
  Superstep& finished = control_.position[level].superstep;
  finished = finished + 1;
  note_arrival(position());
  return {level, finished};
}

void Boundaries::open_view() {
  has_open_views_ = true;
  early_writes_.take_back();
}

void Boundaries::show_open_views() {
  publisher_.reveal_all();
  for (SharedArray& array : catalog_.arrays()) {
    if (!array.tile().has_writable_view()) continue;
    mark_changed(array.id());
    has_split_pod_ = true;
  }
}

void Boundaries::commit_views() {
  expire_views();
  for (SharedArray& array : catalog_.arrays()) {
    if (!array.tile().has_writable_view()) continue;
    array.tile().commit();
    mark_changed(array.id());
  }
  early_writes_.settle();
}

void Boundaries::mark_changed(core::ArrayId array) {
  for (auto& changed : control_.changed) changed.insert(array);
}

void Boundaries::pass_inner_outward(Level level, const std::string& doing) {
  // A swap's packets would wait for every idle worker of the seat to wake for an empty round.
  const Traffic& in_pod = catalog_.traffic(agent_.shape().pod_level());
  const std::size_t skipped = swapping_ && !in_pod.declared && !in_pod.undeclared ? 1 : 0;
  for (std::size_t inner = agent_.shape().depth() - skipped; inner-- > index(level) + 1;) {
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
                              const Requests& requests, const Excerpt& excerpt, bool last) {
  const bool closed =
      may_close(level) && collectives.by_result.empty() && requests.empty() && !last;
  Batch batch = control_.outbox.take(level);
  if (is_plain_pod_round(level))
    tally_writes(batch, catalog_, agent_.shape().sizes.back(), agent_.rank(), collectives);
  contribute(requests, 0, agent_.rank(), collectives);
  fetches_.ask(requests, Fetches::Source::kArrays, batch.records);
  slices_.scatter(requests, agent_.shape().group(level, agent_.rank()), batch.records);
  if (serves_fields(level) && !last) {
    fields_.announce(collectives);
    field_writes_.announce(collectives);
  }
  auto& changed = control_.changed[index(level)];
  const auto carries = [&](const Route& route) {
    if (last) return false;  // nobody reads after it
    return route.halo ? changed.contains(route.array) : !holds_transfers_;
  };
  const bool has_packets = in_flight_[index(level)].has_packets = swapping_ == level;
  send(level, doing,
       make_tally(batch.wrote, std::move(collectives), batch.lines, agent_.allocator()),
       {.carries = carries,
        .records = std::move(batch.records),
        .packets = has_packets ? outgoing_packets_ : std::span<const core::Packet>(),
        .excerpt = excerpt},
       closed);
  changed.clear();
}

void Boundaries::receive_outward(Level level, const std::string& doing, bool was_split,
                                 const Requests& requests) {
  const std::optional<Tally> total = receive(level, doing);
  FrozenTiles frozen = std::exchange(in_flight_[index(level)].frozen, {});
  if (total) {
    for (const auto& [state, collective] : total->collectives.by_result) {
      if (state == kSomeMemberSplits || index(state) > kMaxDeclarations || requests.contains(state))
        continue;
      write_result(*total, state, catalog_[state].edit());
    }
    take_results(requests, 0, agent_.rank(), total->collectives, catalog_);
  }
  show_writes(level, doing, total, was_split ? &frozen : nullptr);
  if (!requests.empty()) finish_requests(level, doing, requests, was_split ? &frozen : nullptr);
  if (serves_fields(level))
    finish_fields(doing, total.value().collectives, requests, was_split ? &frozen : nullptr);
  if (level == kJobLevel) on_demand_.show(position()[level].passed, serves_fields(level));
}

Collectives Boundaries::further_round(Level level, const std::string& doing, Collectives own,
                                      std::map<Rank, OutgoingBytes> records, FrozenTiles* frozen) {
  send(level, doing, {.collectives = std::move(own)}, {no_route, std::move(records), frozen},
       false);
  return receive(level, doing).value().collectives;
}

void Boundaries::finish_fields(const std::string& doing, const Collectives& total,
                               const Requests& requests, FrozenTiles* frozen) {
  fields_.take_announcements(total);
  const bool has_records = FieldWrites::are_announced(total) || has_fetch_from_field(requests);
  if (has_records) {
    if (!fields_.have_all_owners()) {
      Collectives boxes;
      fields_.hold_all();
      fields_.announce(boxes);
      fields_.take_announcements(further_round(kJobLevel, doing, std::move(boxes), {}, frozen));
    }
    Fetches::Records records = field_writes_.take_records(agent_.allocator());
    fetches_.ask(requests, Fetches::Source::kFields, records);
    further_round(kJobLevel, doing, {}, std::move(records), frozen);
  }
  fields_.pass_boundary();
  if (frozen != nullptr) fields_.note_all_changed();  // views may have stayed open
  if (!has_records && frozen == nullptr) return;
  // What has been published so far lacks those changes.
  further_round(kJobLevel, doing, {}, fetches_.answer(), frozen);
  fetches_.finish();
}

void Boundaries::require_published(core::ReadKinds kind, Level level, std::string_view name) const {
  if ((published_kinds_[index(level)] & read_kinds_ & kind) != 0) return;
  throw UsageError(fmt::format("'{}' cannot be read here, since {}", name,
                               (read_kinds_ & kind) == 0
                                   ? "the code that reads it was loaded after the job began. Call "
                                     "polder::allow_reads<T, N>() in the program itself"
                                   : "the program that took this save had no call that reads it. "
                                     "Read it after the next boundary"));
}

void Boundaries::finish_requests(Level level, const std::string& doing, const Requests& requests,
                                 FrozenTiles* frozen) {
  for (std::size_t round = 1; round < rounds_for(requests); ++round) {
    Collectives own;
    contribute(requests, round, agent_.rank(), own);
    Fetches::Records records = fetches_.answer();
    if (round == 1) slices_.reduce(requests, agent_.shape().group(level, agent_.rank()), records);
    const Collectives total =
        further_round(level, doing, std::move(own), std::move(records), frozen);
    take_results(requests, round, agent_.rank(), total, catalog_);
    fetches_.finish();
  }
}

void Boundaries::show_writes(Level level, const std::string& doing,
                             const std::optional<Tally>& total, FrozenTiles* frozen) {
  const auto has = [&](core::StateId key) {
    return total && total->collectives.by_result.contains(key);
  };
  const bool some_split = has(kSomeMemberSplits);
  const bool wrote = (total && total->wrote) || (some_split && has(kTalliedWrites));
  if (wrote || catalog_.traffic(level).transfers_show_inside) changed_at_ = level;
  if (!has_peers(level) || !(wrote || catalog_.traffic(level).transfers_show)) return;

  // What the others have just been shown lacks this boundary's writes.
  if (!publishes_with_rounds(level) && !some_split && !catalog_.traffic(level).has_halos) return;
  if (frozen == nullptr) return show_changes(level, doing);
  const auto carries = [&](const Route& route) {
    return route.halo && written_.contains(route.array);
  };
  send(level, doing, {}, {carries, {}, frozen}, may_close(level));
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

bool Boundaries::is_plain_pod_round(Level level) const {
  return !publishes_with_rounds(level) && agent_.shape().sizes.back() > 1;
}

bool Boundaries::may_close(Level level) const {
  const Traffic& traffic = catalog_.traffic(level);
  return (traffic.declared || swapping_) && !traffic.undeclared && !serves_fields(level);
}

void Boundaries::send(Level level, const std::string& doing, Tally tally, Cargo cargo,
                      bool closed) {
  POLDER_ASSERT(!split(level));
  const Traffic& traffic = catalog_.traffic(level);
  control_.position[level].sent = control_.position[level].sent + 1;
  note_sending(position());
  if (is_plain_pod_round(level) && !closed)
    pushed_cells_.contribute(position()[level].sent, tally.collectives);
  cargo.even_if_empty = closed;
  InFlight& in_flight = in_flight_[index(level)];
  // Idle workers that led a swap would push each save many long supersteps away.
  RoundCarrier::Part part{.level = level,
                          .position = position(),
                          .tally = std::move(tally),
                          .may_lead = !in_flight.has_packets};
  if (closed) {
    sources_.clear();
    std::ranges::set_union(
        traffic.sources,
        in_flight.has_packets ? incoming_packets_.sources() : std::span<const Rank>(),
        std::back_inserter(sources_));
    part.sources = sources_;
  }

  publish(part, cargo.frozen);
  packer_.plan(traffic, cargo);
  timeline::note("sends {} {}", index(level), index(control_.position[level].sent));
  in_flight.own_parcel = carrier_.send(std::move(part), doing, packer_);
}

void Boundaries::publish(RoundCarrier::Part& part, FrozenTiles* frozen) {
  const Level level = part.level;
  published_kinds_[index(level)] = read_kinds_;
  if (level == kJobLevel) {
    part.withheld_bytes =
        on_demand_.plan_round(splits_job_ || frozen != nullptr || fields_.has_constants());
    using enum Fields::Values;
    if (publishes_fields()) {
      fields_.publish(read_kinds_, serves_fields(level) ? kPresent : kOfLastBoundary,
                      part.publication, agent_.prefaulted_memory());
    }
  }
  // Writes cause a second round, and nobody reads what the first one published.
  if (part.tally.wrote || !has_peers(level) || !publishes_with_rounds(level)) return;
  for (const core::ArrayId id : catalog_.traffic(level).watched) {
    SharedArray& array = catalog_[id];
    const bool is_unread =
        level != agent_.shape().pod_level() && (read_kinds_ & array.read_kind()) == 0;
    const bool is_withheld = part.withheld_bytes > 0 && array.is_on_demand_at(level);
    if (!array.open_at(level) || is_unread || is_withheld) continue;
    part.publication[array.published_space(level)] =
        frozen ? Version{frozen->at(id).snapshot(agent_.allocator())}
               : array.tile().publish(agent_.prefaulted_memory());
  }
}

void Boundaries::open_inner_loop(Level level) {
  early_writes_.settle();
  if (level != kJobLevel) on_demand_.publish_late();
}

std::optional<Tally> Boundaries::receive(Level level, const std::string& doing) {
  Progress& progress = control_.position[level];
  InFlight& in_flight = in_flight_[index(level)];
  std::vector<OpenParcel>& parcels = received_.parcels;
  timeline::note("waits {} {}", index(level), index(progress.sent));
  carrier_.receive(level, progress.sent, doing, received_);
  timeline::note("received {} {}", index(level), index(progress.sent));
  const Blob own = std::exchange(in_flight.own_parcel, {});
  if (!own.empty()) parcels.push_back({agent_.rank(), BlobReader(own)});
  std::ranges::sort(parcels, {}, &OpenParcel::from);

  if (level == agent_.shape().pod_level()) publisher_.withdraw();
  if (level == kJobLevel) on_demand_.withdraw();
  if (std::exchange(in_flight.has_packets, false)) incoming_packets_.take(parcels);
  written_.clear();
  std::vector<TalliedRecords> tallied;
  if (received_.total) tallied = tallied_records(received_.total->collectives);
  std::vector<OpenParcel> tallied_own;
  for (const auto& [sender, owner, records] : tallied) {
    if (owner == agent_.rank()) tallied_own.push_back({sender, BlobReader(records)});
  }
  unpack(catalog_, catalog_.traffic(level), parcels, tallied_own, in_flight.frozen, fetches_,
         slices_, field_writes_, written_, lands_early_ ? &early_writes_ : nullptr);
  if (received_.total) pushed_cells_.take(progress.sent, *received_.total, tallied);
  parcels.clear();
  received_.bodies.clear();
  for (const core::ArrayId array : written_) mark_changed(array);
  progress.passed = progress.sent;
  note_arrival(position());
  control_.published[index(level)] = catalog_.arrays().size();
  // A mate may be through an outer boundary, and read, while this worker still waits in it. If that
  // boundary changes the tiles, it ends with a later round.
  if (!publishes_with_rounds(level)) {
    publisher_.offer(progress.passed);
  } else if (level == agent_.shape().pod_level()) {
    publisher_.leave_to_agent(progress.passed);
  }
  return std::exchange(received_.total, std::nullopt);
}

const Boundaries::Control& Boundaries::save(Snapshot& state) {
  fields_.save(state, agent_.allocator());
  field_writes_.save(state, agent_.allocator());
  on_demand_.save(state);
  const auto is_unpublished = [&](const SharedArray& array) {
    return array.open_at(kJobLevel) && (published_kinds_.front() & array.read_kind()) == 0;
  };
  if (fields_.are_open() || std::ranges::any_of(catalog_.arrays(), is_unpublished)) {
    store_string(state[space_id(ControlSpace::kPublishedKinds)], encode(published_kinds_).header,
                 agent_.allocator());
  }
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

void Boundaries::take_over(Control control, const Snapshot& state) {
  control_.position = std::move(control.position);
  note_arrival(position());
  for (const Level level : agent_.shape().levels()) {
    Batch waiting = control.outbox.take(level);
    if (split(level) || !waiting.records.empty() || FieldWrites::wait_in(state)) {
      throw UsageError("cannot take over a save that has writes or messages on their way");
    }
    for (Line& line : waiting.lines) control_.outbox.print(std::move(line));
  }
}

void Boundaries::restore(Control control, Snapshot& state) {
  control_ = std::move(control);
  note_arrival(position());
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
  fields_.restore(state);
  field_writes_.restore(state);
  on_demand_.restore(state);
  std::ranges::fill(published_kinds_, core::kAllReadKinds);
  if (const auto kinds = state.find(space_id(ControlSpace::kPublishedKinds)); kinds != state.end())
    published_kinds_ = decode<decltype(published_kinds_)>(load_string(kinds->second));
  // If the pod's boundary was split, the agent has that round from the save, and keeps it.
  publisher_.offer(position().levels.back().passed);
}

}  // namespace polder::worker
