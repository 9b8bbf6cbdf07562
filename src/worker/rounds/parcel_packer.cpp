#include "worker/rounds/parcel_packer.hpp"

#include "worker/rounds/swap.hpp"

namespace polder::worker {
namespace {

using Routes = std::span<const Route>;

Presence presence_of(const Route& route, const Cargo& cargo) {
  if (!cargo.carries(route)) return Presence::kNone;
  return route.halo || route.array != cargo.excerpt.array ? Presence::kWhole : Presence::kInParts;
}

// An empty box ends a list of parts.
void for_each_part(const Route& route, const Excerpt& excerpt, auto visit) {
  for (const Box3& box : excerpt.boxes) {
    if (const Box3 part = intersection(box, route.box); !part.empty()) visit(part);
  }
  visit(Box3{});
}

// `box` is the route's own, or a part of it.
void pack_cells(SharedArray& array, const Route& route, const Box3& box, FrozenTiles* frozen,
                Allocator& allocator, BlobWriter& writer) {
  const auto for_each_span = [&](auto visit) {
    array.tile().format().for_each_span(box, visit);
    for (const std::uint64_t offset : route.offsets) visit(offset, array.element().size);
  };
  if (frozen != nullptr) {
    const Chain& chain = frozen->at(array.id()).snapshot(allocator);
    for_each_span([&](std::uint64_t offset, std::uint64_t size) {
      writer.produce(size, [&](auto done, auto part) { read_chain(chain, offset + done, part); });
    });
    return;
  }
  const std::byte* cells = array.tile().newest();
  for_each_span([&](std::uint64_t offset, std::uint64_t size) {
    writer.write({cells + offset, size});
  });
}

// Visits what a parcel holds of these routes, in order: plain bytes, and boxes of cells.
void walk_routes(Catalog& catalog, Routes routes, const Cargo& cargo, auto on_bytes, auto on_box) {
  for (const Route& route : routes) {
    SharedArray& array = catalog[route.array];
    const Presence presence = presence_of(route, cargo);
    on_bytes(core::bytes_of(presence));
    if (presence == Presence::kWhole) on_box(array, route, route.box);
    if (presence != Presence::kInParts) continue;
    for_each_part(route, cargo.excerpt, [&](const Box3& part) {
      on_bytes(core::bytes_of(shifted(part, minus({}, route.box.begin))));
      if (!part.empty()) on_box(array, route, part);
    });
  }
}

std::size_t route_bytes(Catalog& catalog, Routes routes, const Cargo& cargo) {
  std::size_t size = 0;
  walk_routes(
      catalog, routes, cargo, [&](Bytes bytes) { size += bytes.size(); },
      [&](SharedArray& array, const Route& route, const Box3& box) {
        size += (box.size() + route.offsets.size()) * array.element().size;
      });
  return size;
}

}  // namespace

void ParcelPacker::plan(const Traffic& traffic, const Cargo& cargo) {
  cargo_ = &cargo;
  plans_.clear();
  for (Routes rest = traffic.outgoing; !rest.empty();) {
    const Rank peer = rest.front().peer;
    const Routes routes(rest.begin(), std::ranges::upper_bound(rest, peer, {}, &Route::peer));
    plans_.push_back(
        {.peer = peer, .routes = routes, .head_bytes = route_bytes(catalog_, routes, cargo)});
    rest = rest.subspan(routes.size());
  }
  for (const core::Packet& packet : cargo.packets) {
    Plan& plan = plan_for(static_cast<Rank>(packet.rank));
    plan.packet = &packet;
    plan.head_bytes += packet_bytes(packet);
  }
  for (const auto& [peer, records] : cargo.records) plan_for(peer).records = &records;
  if (cargo.even_if_empty) return;
  std::erase_if(plans_, [](const Plan& plan) { return plan.bytes() == plan.routes.size(); });
}

ParcelPacker::Plan& ParcelPacker::plan_for(Rank peer) {
  const auto at = std::ranges::lower_bound(plans_, peer, {}, &Plan::peer);
  return at != plans_.end() && at->peer == peer ? *at : *plans_.insert(at, {peer});
}

void ParcelPacker::write_head(const Plan& plan, BlobWriter& writer) const {
  if (plan.packet != nullptr) write_packet(*plan.packet, writer);
  walk_routes(
      catalog_, plan.routes, *cargo_, [&](Bytes bytes) { writer.write(bytes); },
      [&](SharedArray& array, const Route& route, const Box3& box) {
        pack_cells(array, route, box, cargo_->frozen, allocator_, writer);
      });
}

std::size_t ParcelPacker::room() const {
  std::size_t bytes = 0;
  for (const Plan& plan : plans_) bytes += RoundBuffer::room_for(plan.bytes());
  return bytes;
}

void ParcelPacker::pack_into(RoundBuffer& round_buffer) const {
  for (const Plan& plan : plans_) {
    BlobWriter writer(round_buffer.add(label_of(plan.peer), plan.bytes()));
    write_head(plan, writer);
    if (plan.records != nullptr) plan.records->write_to(writer);
  }
}

std::vector<Parcel> ParcelPacker::pack(Rank from) const {
  std::vector<Parcel> parcels;
  for (const Plan& plan : plans_) {
    BlobWriter writer(allocator_, plan.head_bytes);
    write_head(plan, writer);
    parcels.push_back({from, plan.peer, writer.finish()});
    if (plan.records != nullptr) plan.records->add_to(parcels.back().body, allocator_);
  }
  return parcels;
}

}  // namespace polder::worker
