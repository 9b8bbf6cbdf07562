#include "worker/rounds/parcels.hpp"

namespace polder::worker {
namespace {

using Routes = std::span<const Route>;

// Saves hold parcels, so these numbers must stay.
enum class Presence : std::uint8_t { kNone, kWhole, kInParts };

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

void pack_box(SharedArray& array, const Box3& box, FrozenTiles* frozen, Allocator& allocator,
              BlobWriter& writer) {
  const TileFormat& format = array.tile().format();
  if (frozen != nullptr) {
    const Chain& chain = frozen->at(array.id()).snapshot(allocator);
    format.for_each_span(box, [&](std::uint64_t offset, std::uint64_t size) {
      writer.produce(size, [&](auto done, auto part) { read_chain(chain, offset + done, part); });
    });
    return;
  }
  const std::byte* cells = array.tile().newest(box);
  format.for_each_span(box, [&](std::uint64_t offset, std::uint64_t size) {
    writer.write({cells + offset, size});
  });
}

// Visits each destination with its routes.
void for_each_peer(const Traffic& traffic, auto visit) {
  for (Routes rest = traffic.outgoing; !rest.empty();) {
    const Rank peer = rest.front().peer;
    const Routes routes(rest.begin(), std::ranges::upper_bound(rest, peer, {}, &Route::peer));
    visit(peer, routes);
    rest = rest.subspan(routes.size());
  }
}

// Visits what a parcel holds of these routes, in order: plain bytes, and boxes of cells.
void walk_routes(Catalog& catalog, Routes routes, const Cargo& cargo, auto on_bytes, auto on_box) {
  for (const Route& route : routes) {
    SharedArray& array = catalog[route.array];
    const Presence presence = presence_of(route, cargo);
    on_bytes(core::bytes_of(presence));
    if (presence == Presence::kWhole) on_box(array, route.box);
    if (presence != Presence::kInParts) continue;
    for_each_part(route, cargo.excerpt, [&](const Box3& part) {
      on_bytes(core::bytes_of(shifted(part, minus({}, route.box.begin))));
      if (!part.empty()) on_box(array, part);
    });
  }
}

std::size_t packed_bytes(Catalog& catalog, Routes routes, const Cargo& cargo) {
  std::size_t size = 0;
  walk_routes(
      catalog, routes, cargo, [&](Bytes bytes) { size += bytes.size(); },
      [&](SharedArray& array, const Box3& box) { size += box.size() * array.element().size; });
  return size;
}

void pack_routes(Catalog& catalog, Routes routes, const Cargo& cargo, Allocator& allocator,
                 BlobWriter& writer) {
  walk_routes(
      catalog, routes, cargo, [&](Bytes bytes) { writer.write(bytes); },
      [&](SharedArray& array, const Box3& box) {
        pack_box(array, box, cargo.frozen, allocator, writer);
      });
}

// Empty if there is nothing to say, unless the cargo wants it all the same.
Blob pack_parcel(Catalog& catalog, Rank peer, Routes routes, const Cargo& cargo,
                 Allocator& allocator) {
  const auto records = cargo.records.find(peer);
  const bool has_records = records != cargo.records.end() && !records->second.empty();
  const std::size_t bytes = packed_bytes(catalog, routes, cargo);
  if (bytes == routes.size() && !has_records && !cargo.even_if_empty) return {};
  BlobWriter writer(allocator, bytes);
  pack_routes(catalog, routes, cargo, allocator, writer);
  Blob body = writer.finish();
  if (has_records) records->second.add_to(body, allocator);
  return body;
}

class Unpacker {
 public:
  Unpacker(Catalog& catalog, FrozenTiles& frozen, IdSet<core::ArrayId>& written, Packets& packets)
      : catalog_(catalog), frozen_(frozen), written_(written), packets_(packets) {}

  void route(const Route& route, BlobReader& reader) {
    const auto presence = reader.read<Presence>();
    if (presence == Presence::kNone) return;
    SharedArray& array = catalog_[route.array];
    if (!route.halo) written_.insert(route.array);
    if (presence == Presence::kWhole) return fill(array, route.box, reader);
    for (Box3 part; !(part = reader.read<Box3>()).empty();) {
      fill(array, shifted(part, route.box.begin), reader);
    }
  }

  void records(Rank sender, BlobReader& reader) {
    while (!reader.at_end()) {
      if (!land_single_cells(reader)) record(sender, reader);
    }
  }

 private:
  // Takes a run of records that each do the same to one cell, so that their cache misses overlap.
  bool land_single_cells(BlobReader& reader) {
    const Bytes bytes = reader.peek();
    if (bytes.size() < sizeof(WriteHeader)) return false;
    const auto first = load_unaligned<WriteHeader>(bytes.data());
    if (first.message || frozen_.contains(core::ArrayId{first.target})) return false;
    SharedArray& array = catalog_[core::ArrayId{first.target}];
    if (first.size != array.element().size) return false;

    constexpr std::size_t kKindAt = offsetof(WriteHeader, size);
    const auto kind = load_unaligned<std::uint64_t>(&bytes[kKindAt]);
    const std::size_t stride = sizeof first + first.size;
    std::size_t end = 0;
    while (end + stride <= bytes.size() &&
           load_unaligned<std::uint64_t>(&bytes[end + kKindAt]) == kind) {
      end += stride;
    }
    if (end == 0) return false;
    written_.insert(array.id());
    array.tile().apply_to_cells(first.operation, bytes.first(end), sizeof first);
    reader.skip(end);
    return true;
  }

  void record(Rank sender, BlobReader& reader) {
    const auto header = reader.read<WriteHeader>();
    if (header.message) return deliver(sender, header, reader);
    SharedArray& array = catalog_[core::ArrayId{header.target}];
    written_.insert(array.id());
    land(array, header.operation, {header.offset, header.size}, reader);
  }

  void fill(SharedArray& array, const Box3& box, BlobReader& reader) {
    array.tile().format().for_each_span(box, [&](std::uint64_t offset, std::uint64_t size) {
      land(array, Operation::kPut, {offset, size}, reader);
    });
  }

  void land(SharedArray& array, Operation operation, ByteSpan span, BlobReader& reader) {
    const auto frozen = frozen_.find(array.id());
    const std::size_t unit = operation == Operation::kPut ? 1 : array.element().size;
    std::vector<Tile::Write> pieces;
    reader.consume(span.size, unit, [&](std::size_t done, Bytes values) {
      if (values.size() > kMaxPieceBytes / 2) {
        pieces.push_back({span.offset + done, values});
      } else {
        array.tile().apply(operation, {span.offset + done, values});
      }
      if (frozen != frozen_.end()) frozen->second.apply(operation, span.offset + done, values);
    });
    if (!pieces.empty()) array.tile().apply_pieces(operation, pieces);
  }

  void deliver(Rank sender, const WriteHeader& header, BlobReader& reader) {
    if (core::MailboxId{header.target} == kPacketTarget) {
      std::string& packet = packets_.at(sender);
      return reader.consume(header.size, 1,
                            [&](std::size_t, Bytes part) { packet += chars_in(part); });
    }
    PrivateBytes& mailbox = catalog_[core::MailboxId{header.target}];
    std::string& held = mailbox.edit();
    const std::size_t size = mailbox.element().size;
    for (std::size_t done = 0; done < header.size; done += size) {
      held += chars_in(core::bytes_of(sender));
      reader.consume(size, 1, [&](std::size_t, Bytes part) { held += chars_in(part); });
    }
  }

  Catalog& catalog_;
  FrozenTiles& frozen_;
  IdSet<core::ArrayId>& written_;
  Packets& packets_;
};

}  // namespace

std::map<Rank, Blob> pack(Catalog& catalog, const Traffic& traffic, const Cargo& cargo,
                          Allocator& allocator) {
  std::map<Rank, Routes> routes_to;
  for_each_peer(traffic, [&](Rank peer, Routes routes) { routes_to[peer] = routes; });
  for (const auto& [peer, records] : cargo.records) routes_to[peer];
  std::map<Rank, Blob> bodies;
  for (const auto& [peer, routes] : routes_to) {
    Blob body = pack_parcel(catalog, peer, routes, cargo, allocator);
    if (!body.empty()) bodies[peer] = std::move(body);
  }
  return bodies;
}

std::size_t round_buffer_bytes(Catalog& catalog, const Traffic& traffic, const Cargo& cargo,
                               Rank self) {
  std::size_t bytes = 0;
  for_each_peer(traffic, [&](Rank peer, Routes routes) {
    if (peer != self) bytes += RoundBuffer::room_for(packed_bytes(catalog, routes, cargo));
  });
  return bytes;
}

Blob pack_onto(RoundBuffer& round_buffer, Catalog& catalog, const Traffic& traffic,
               const Cargo& cargo, Rank self, Allocator& allocator) {
  POLDER_ASSERT(cargo.records.empty());
  Blob own;
  for_each_peer(traffic, [&](Rank peer, Routes routes) {
    if (peer == self) {
      own = pack_parcel(catalog, peer, routes, cargo, allocator);
    } else {
      BlobWriter writer(round_buffer.add(label_of(peer), packed_bytes(catalog, routes, cargo)));
      pack_routes(catalog, routes, cargo, allocator, writer);
    }
  });
  return own;
}

void unpack(Catalog& catalog, const Traffic& traffic, std::span<OpenParcel> parcels,
            FrozenTiles& frozen, IdSet<core::ArrayId>& written, Packets& packets) {
  std::ranges::sort(parcels, {}, &OpenParcel::from);
  Unpacker unpacker(catalog, frozen, written, packets);
  for (const Route& route : traffic.incoming) {
    const auto parcel = std::ranges::lower_bound(parcels, route.peer, {}, &OpenParcel::from);
    if (parcel != parcels.end() && parcel->from == route.peer)
      unpacker.route(route, parcel->reader);
  }
  for (auto& [sender, reader] : parcels) unpacker.records(sender, reader);
}

std::string take_messages(PrivateBytes& mailbox) {
  const std::string held = std::exchange(mailbox.edit(), {});
  const std::size_t size = sizeof(Rank) + mailbox.element().size;
  std::map<Rank, std::string> by_sender;
  for (std::size_t at = 0; at < held.size(); at += size) {
    by_sender[load_unaligned<Rank>(&bytes_in(held)[at])].append(held, at, size);
  }
  std::string ordered;
  for (const auto& [sender, messages] : by_sender) ordered += messages;
  return ordered;
}

}  // namespace polder::worker
