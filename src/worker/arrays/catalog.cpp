#include "worker/arrays/catalog.hpp"

#include <fmt/compile.h>
#include <fmt/core.h>

#include "model/codec.hpp"
#include "model/spaces.hpp"
#include "worker/fingerprint.hpp"

namespace polder::worker {
namespace {

template <class Items, Id T>
auto& find_declared(Items& items, T id) {
  if (index(id) == 0 || index(id) > items.size()) {
    throw UsageError("a handle was used that this job never declared");
  }
  return items[index(id) - 1];
}

template <Id T, class Items>
T next_id(const Items& items) {
  if (items.size() >= kMaxDeclarations) {
    throw UsageError(fmt::format("over {} declarations of one kind", kMaxDeclarations));
  }
  return static_cast<T>(items.size() + 1);
}

std::string signature_of(const core::Element& element) {
  return fmt::format("{} {}", index(element.type), element.size);
}

// Every worker declares every transfer of the job, so this runs many thousands of times.
std::string signature_of(const core::TransferEnd& end) {
  const Box3& box = end.box;
  return fmt::format(FMT_COMPILE("{} {} [{}:{}, {}:{}, {}:{}]"), index(end.array), end.pod,
                     box.begin[0], box.end[0], box.begin[1], box.end[1], box.begin[2], box.end[2]);
}

void add_outgoing(Traffic& traffic, const Route& route) {
  std::vector<Route>& routes = traffic.outgoing;
  routes.insert(std::ranges::upper_bound(routes, route.peer, {}, &Route::peer), route);
}

// Level 0 has the form that old_messages.hpp reads.
SpaceId mailbox_space(std::size_t number) {
  return space_id(SpaceKind::kMailbox, number, Level{1});
}

}  // namespace

SharedArray& Catalog::operator[](core::ArrayId id) {
  if (index(id) <= kMaxDeclarations) return find_declared(arrays_, id);
  throw UsageError(
      "a stencil's field has no fixed tiles, so this call cannot take it. Use get, gather, put, "
      "add, min, max or the stencil's own()");
}
PrivateBytes& Catalog::operator[](core::StateId id) { return find_declared(states_, id); }
HeldMail& Catalog::operator[](core::MailboxId id) { return find_declared(mailboxes_, id); }

void Catalog::record(std::string what, std::string_view details) {
  const std::uint64_t fingerprint = mix(0, details);
  fingerprint_ = mix(fingerprint_, details);
  declarations_.push_back({std::move(what), fingerprint, std::exchange(next_element_, {})});
}

core::ArrayId Catalog::add_array(const core::ArraySpec& spec) {
  const auto id = next_id<core::ArrayId>(arrays_);
  try {
    if (spec.dimensions < 1 || spec.dimensions > 3 || spec.element.size == 0) {
      throw UsageError("it needs one to three dimensions, and elements of a byte or more");
    }
    arrays_.emplace_back(id, spec, shape_, self_);
  } catch (const UsageError& error) {
    throw UsageError(fmt::format("cannot declare array '{}': {}", spec.name, error.what()));
  }
  SharedArray& array = arrays_.back();
  record(fmt::format("array '{}'", spec.name), spec.name + array.signature());
  routed_.emplace_back(id);
  route_halo(array);
  expect_halos(array);
  for (const Level level : shape_.levels()) {
    Traffic& traffic = traffic_[index(level)];
    traffic.undeclared |= array.open_at(level);
    if (array.open_at(level)) traffic.watched.insert(id);
  }
  return id;
}

void Catalog::expect_halos(const SharedArray& array) {
  for (const Level level : shape_.levels()) {
    traffic_[index(level)].declared |= array.has_halo_at(level);
    traffic_[index(level)].has_halos |= array.has_halo_at(level);
  }
  traffic_with(self_).has_own_halos |= array.may_show_own_cells();
}

void Catalog::route_halo(SharedArray& array) {
  const Box3 own = array.tile().format().tile;
  for (const Point3& wrap : array.wraps()) {
    const Point3 back = minus({}, wrap);
    const auto is_halo = [&](Rank peer) { return peer != self_ || wrap != Point3{}; };
    for (const auto& [peer, box] : array.shares(shifted(array.with_halo(own), back))) {
      if (is_halo(peer))
        add_incoming(traffic_with(peer), {array.id(), shifted(box, wrap), peer, true});
    }
    for (const auto& [peer, ignored] : array.shares(shifted(array.seen_from(own), wrap))) {
      const Box3 box = intersection(own, shifted(array.with_halo(array.tile_of(peer)), back));
      if (is_halo(peer)) add_outgoing(traffic_with(peer), {array.id(), box, peer, true});
    }
  }
}

core::StateId Catalog::add_ghosts(std::string_view name, core::ArrayId id,
                                  core::StateId saved_cells) {
  SharedArray& array = (*this)[id];
  const core::StateId list = add_state(name, array.element(), {});
  ghosts_[list] = {id, saved_cells};
  routed_.emplace_back(list);
  array.add_ghosts();
  expect_halos(array);
  for (const auto& routed : routed_) {
    if (const auto* transfer = std::get_if<Transfer>(&routed)) expect(*transfer);
  }
  return list;
}

void Catalog::connect_ghosts(core::StateId list, const CellLists& cells) {
  (*this)[ghosts_.at(list).saved_cells].edit() = encode(cells).header;
  route_anew();
}

void Catalog::route_ghosts(core::StateId list) {
  auto& [array, saved_cells, cells] = ghosts_.at(list);
  const Bytes saved = (*this)[saved_cells].bytes();
  if (saved.empty()) return;
  cells = decode<CellLists>(chars_in(saved));
  for (const auto& [owner, offsets] : cells.wanted) {
    add_incoming(traffic_with(owner), {array, {}, owner, true, list, offsets});
  }
  for (const auto& [reader, offsets] : cells.shown) {
    add_outgoing(traffic_with(reader), {array, {}, reader, true, list, offsets});
  }
}

void Catalog::add_incoming(Traffic& traffic, const Route& route) const {
  traffic.incoming.push_back(route);
  if (route.peer != self_) traffic.sources.insert(route.peer);
}

Pod Catalog::pod_of(const core::TransferEnd& end) {
  const SharedArray& array = (*this)[end.array];
  if (!array.per_pod()) {
    if (end.pod == -1) return shape_.pod_of(self_);
    throw UsageError(fmt::format("'{}' is a job array, so its parts name no pod", array.name()));
  }
  if (end.pod < 0 || static_cast<std::size_t>(end.pod) >= shape_.pod_count()) {
    throw UsageError(fmt::format("'{}' is a pod array, so its parts must name a pod from 0 to {}",
                                 array.name(), shape_.pod_count() - 1));
  }
  return static_cast<Pod>(end.pod);
}

void Catalog::add_transfer(Level level, const core::TransferEnd& from,
                           const core::TransferEnd& to) {
  SharedArray& source = (*this)[from.array];
  SharedArray& target = (*this)[to.array];
  const Transfer transfer{level, from, to};
  const std::string what = name_of(transfer);
  for (const SharedArray* array : {&source, &target}) {
    if (!array->relayouts() || array->relayouts()->level <= level) continue;
    throw UsageError(
        fmt::format("the {} is at level {}, but the layout of '{}' was last changed further in. "
                    "Declare it first",
                    what, index(level), array->name()));
  }
  source.require_inside(pod_of(from), from.box);
  target.require_inside(pod_of(to), to.box);
  const bool same_extents = minus(from.box.end, from.box.begin) == minus(to.box.end, to.box.begin);
  if ((!same_extents && !(from.box.empty() && to.box.empty())) ||
      signature_of(source.element()) != signature_of(target.element())) {
    throw UsageError(fmt::format("the {} needs the same type and extents at both ends: {} and {}",
                                 what, describe(from.box, source.dimensions()),
                                 describe(to.box, target.dimensions())));
  }
  record(what, fmt::format("{} {} {}", index(level), signature_of(from), signature_of(to)));
  expect(transfer);
  routed_.emplace_back(transfer);
  route(transfer);
}

void Catalog::expect(const Transfer& transfer) {
  const auto& [level, from, to] = transfer;
  const SharedArray& target = (*this)[to.array];
  Traffic& traffic = traffic_[index(level)];
  traffic.declared = true;
  if (target.open_at(level) || target.has_halo_at(level)) {
    traffic.watched.insert(to.array);
    traffic.transfers_show = true;
  }
  const Level pod_level = shape_.pod_level();
  traffic.transfers_show_inside |= target.open_at(pod_level) || target.has_halo_at(pod_level);
}

std::string Catalog::name_of(const Transfer& transfer) {
  return fmt::format("transfer from '{}' to '{}'", (*this)[transfer.from.array].name(),
                     (*this)[transfer.to.array].name());
}

void Catalog::route(const Transfer& transfer) {
  const auto& [level, from, to] = transfer;
  Traffic& traffic = traffic_[index(level)];
  for (const Route& part : route_end(transfer, from, to)) add_outgoing(traffic, part);
  for (const Route& part : route_end(transfer, to, from)) add_incoming(traffic, part);
}

// Cuts this worker's share of the `near` end by the tiles of the `far` end.
std::vector<Route> Catalog::route_end(const Transfer& transfer, const core::TransferEnd& near,
                                      const core::TransferEnd& far) {
  if (pod_of(near) != shape_.pod_of(self_)) return {};
  const Box3 own = intersection(near.box, (*this)[near.array].tile().format().tile);
  if (own.empty()) return {};
  const Level level = transfer.level;
  std::vector<Route> routes;
  const Box3 opposite = shifted(own, minus(far.box.begin, near.box.begin));
  for (const auto& [peer, box] : (*this)[far.array].shares(pod_of(far), opposite)) {
    if (!shape_.group(level, self_).contains(peer)) {
      throw UsageError(fmt::format(
          "the {} reaches rank {}, which is outside this worker's group at level {}. Declare it at "
          "level {}",
          name_of(transfer), index(peer), index(level), index(shape_.level_between(self_, peer))));
    }
    routes.push_back({near.array, shifted(box, minus(near.box.begin, far.box.begin)), peer});
  }
  return routes;
}

Relayout Catalog::plan_relayout(core::ArrayId id, Level level, const core::LayoutOfPod& layout) {
  const SharedArray& array = (*this)[id];
  try {
    Relayout change = array.plan_relayout(level, layout);
    for (const auto& routed : routed_) {
      const auto* transfer = std::get_if<Transfer>(&routed);
      if (transfer == nullptr || transfer->level >= level) continue;
      if (transfer->from.array != id && transfer->to.array != id) continue;
      throw UsageError(fmt::format("the {} is at level {}, so do that in a superstep of that level",
                                   name_of(*transfer), index(transfer->level)));
    }
    return change;
  } catch (const UsageError& error) {
    throw UsageError(
        fmt::format("cannot change the layout of array '{}': {}", array.name(), error.what()));
  }
}

std::vector<Tile> Catalog::relayout(std::span<const Relayout> changes) {
  ++relayout_count_;
  std::vector<Tile> old;
  for (const Relayout& change : changes) old.push_back((*this)[change.array].relayout(change));
  route_anew();
  return old;
}

void Catalog::route_anew() {
  for (Traffic& traffic : traffic_) {
    traffic.outgoing.clear();
    traffic.incoming.clear();
    traffic.sources.clear();
  }
  for (const auto& routed : routed_) {
    if (const auto* array = std::get_if<core::ArrayId>(&routed)) route_halo((*this)[*array]);
    if (const auto* transfer = std::get_if<Transfer>(&routed)) route(*transfer);
    if (const auto* list = std::get_if<core::StateId>(&routed)) route_ghosts(*list);
  }
}

std::string Catalog::save_layouts() const {
  std::vector<Relayout> changes;
  for (const SharedArray& array : arrays_) {
    if (array.relayouts()) changes.push_back(*array.relayouts());
  }
  return encode(changes).header;
}

void Catalog::restore_layouts(std::string_view saved) {
  relayout(decode<std::vector<Relayout>>(saved));
}

core::StateId Catalog::add_state(std::string_view name, core::Element element, Bytes initial) {
  const auto id = next_id<core::StateId>(states_);
  states_.emplace_back(name, element, initial);
  record(fmt::format("state '{}'", name), fmt::format("{} {}", name, signature_of(element)));
  return id;
}

core::MailboxId Catalog::add_mailbox(std::string_view name, core::Element element, Access access) {
  const auto id = next_id<core::MailboxId>(mailboxes_);
  mailboxes_.emplace_back(name, element);
  mailbox_access_.push_back(access);
  record(fmt::format("mailbox '{}'", name),
         fmt::format("{} {} {}", name, signature_of(element), index(access)));
  for (const Level level : shape_.levels()) {
    traffic_[index(level)].undeclared |= mailbox_open_at(id, level);
  }
  return id;
}

bool Catalog::mailbox_open_at(core::MailboxId id, Level level) const {
  const Access access = find_declared(mailbox_access_, id);
  return access == Access::kOpenInPod ? level == shape_.pod_level() : access != Access::kClosed;
}

void Catalog::add_input(const std::string& path) {
  record(fmt::format("input '{}'", path), version_of_input(path));
}

void Catalog::save(Snapshot& state, Allocator& allocator) {
  for (SharedArray& array : arrays_) {
    state[space_id(SpaceKind::kArray, index(array.id()))] =
        array.tile().snapshot(allocator, Purpose::kSave);
  }
  for (std::size_t i = 0; i < states_.size(); ++i) {
    state[space_id(SpaceKind::kState, i)] = states_[i].snapshot(allocator);
  }
  for (std::size_t i = 0; i < mailboxes_.size(); ++i) {
    state[mailbox_space(i)] = mailboxes_[i].whole().snapshot(allocator);
  }
}

void Catalog::restore(Snapshot& state) {
  for (SharedArray& array : arrays_) {
    array.tile().restore(std::move(state[space_id(SpaceKind::kArray, index(array.id()))]));
  }
  for (std::size_t i = 0; i < states_.size(); ++i) {
    states_[i].restore(std::move(state[space_id(SpaceKind::kState, i)]));
  }
  for (std::size_t i = 0; i < mailboxes_.size(); ++i) {
    mailboxes_[i].whole().restore(std::move(state[mailbox_space(i)]));
  }
  if (!ghosts_.empty()) route_anew();
}

}  // namespace polder::worker
