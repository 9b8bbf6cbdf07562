#include "worker/rounds/unpack.hpp"

#include <set>

namespace polder::worker {
namespace {

class Unpacker {
 public:
  Unpacker(Catalog& catalog, FrozenTiles& frozen, Fetches& fetches, RowSlices& slices,
           FieldWrites& field_writes, IdSet<core::ArrayId>& written, EarlyWrites* early)
      : catalog_(catalog),
        frozen_(frozen),
        fetches_(fetches),
        slices_(slices),
        field_writes_(field_writes),
        written_(written),
        early_(early) {}

  void route(const Route& route, BlobReader& reader) {
    const auto presence = reader.read<Presence>();
    if (presence == Presence::kNone) return;
    if (route.is_of_ghosts()) return read_into_list(reader, route.offsets, catalog_[route.ghosts]);
    SharedArray& array = catalog_[route.array];
    if (!route.halo) written_.insert(route.array);
    if (route.halo && !needs_each_write(route.array))
      return fill_halo(array.tile(), route.box, reader);
    if (presence == Presence::kWhole) return fill(array, route.box, reader);
    for (Box3 part; !(part = reader.read<Box3>()).empty();) {
      fill(array, shifted(part, route.box.begin), reader);
    }
  }

  void records(Rank sender, BlobReader& reader) {
    runs_.clear();
    while (!reader.at_end()) {
      if (!land_single_cells(reader)) record(sender, reader);
    }
  }

 private:
  bool needs_each_write(core::ArrayId array) const {
    return early_ != nullptr || frozen_.contains(array);
  }

  // Takes a run of records that each do the same to one cell, so that their cache misses overlap.
  bool land_single_cells(BlobReader& reader) {
    const Bytes bytes = reader.peek();
    if (bytes.size() < sizeof(WriteHeader)) return false;
    const auto first = load_unaligned<WriteHeader>(bytes.data());
    if (first.kind != RecordKind::kSpan || needs_each_write(core::ArrayId{first.target}))
      return false;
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
    array.tile().apply_to_cells(first.operation, bytes.first(end),
                                {sizeof first.offset, sizeof first});
    reader.skip(end);
    return true;
  }

  void record(Rank sender, BlobReader& reader) {
    const auto header = reader.read<WriteHeader>();
    if (header.kind == RecordKind::kMessages) return deliver(sender, header, reader);
    if (header.kind == RecordKind::kField) return field_writes_.land(header, reader);
    if (header.kind == RecordKind::kQuestion) return fetches_.take_question(sender, header, reader);
    if (header.kind == RecordKind::kAnswer) return fetches_.take_answer(sender, header, reader);
    if (header.kind == RecordKind::kTerms) return slices_.take_terms(header, reader);
    if (header.kind == RecordKind::kResults) return slices_.take_results(sender, header, reader);
    SharedArray& array = catalog_[core::ArrayId{header.target}];
    written_.insert(array.id());
    if (header.kind == RecordKind::kCells) return land_cells(array, header, reader);
    land(array, header.operation, {header.offset, header.size}, reader);
  }

  // One at a time, where a cell lies across two pieces or more than the tile needs it.
  void land_cells(SharedArray& array, const WriteHeader& header, BlobReader& reader) {
    const std::size_t stride = sizeof(CellOffset) + array.element().size;
    const bool one_by_one = needs_each_write(array.id());
    for (std::size_t left = header.size; left > 0;) {
      const Bytes next = reader.peek();
      const std::size_t together = one_by_one ? 0 : std::min(next.size(), left) / stride * stride;
      if (together > 0) {
        array.tile().apply_to_cells(header.operation, next.first(together),
                                    {sizeof(CellOffset), sizeof(CellOffset)});
        reader.skip(together);
      } else {
        land(array, header.operation, {reader.read<CellOffset>(), array.element().size}, reader);
      }
      left -= std::max(together, stride);
    }
  }

  void fill(SharedArray& array, const Box3& box, BlobReader& reader) {
    array.tile().format().for_each_span(box, [&](std::uint64_t offset, std::uint64_t size) {
      land(array, Operation::kPut, {offset, size}, reader);
    });
  }

  static void fill_halo(Tile& tile, const Box3& box, BlobReader& reader) {
    tile.format().for_each_span(box, [&](std::uint64_t offset, std::uint64_t size) {
      reader.consume(size, 1, [&](std::size_t done, Bytes values) {
        tile.put_in_halo({offset + done, values});
      });
    });
  }

  void land(SharedArray& array, Operation operation, ByteSpan span, BlobReader& reader) {
    const auto frozen = frozen_.find(array.id());
    const std::size_t unit = operation == Operation::kPut ? 1 : array.element().size;
    std::vector<Tile::Write> pieces;
    reader.consume(span.size, unit, [&](std::size_t done, Bytes values) {
      if (early_ != nullptr) {
        early_->land(array.tile(), operation, {span.offset + done, values});
      } else if (values.size() > kMaxPieceBytes / 2) {
        pieces.push_back({span.offset + done, values});
      } else {
        array.tile().apply(operation, {span.offset + done, values});
      }
      if (frozen != frozen_.end()) frozen->second.apply(operation, span.offset + done, values);
    });
    if (!pieces.empty()) array.tile().apply_pieces(operation, pieces);
  }

  // Messages that follow each other in a parcel make one run, however many calls sent them.
  void deliver(Rank sender, const WriteHeader& header, BlobReader& reader) {
    HeldMail& held = catalog_[core::MailboxId{header.target}];
    if (runs_.insert(header.target).second) held.begin_run(sender);
    held.add_to_run(reader, header.size);
  }

  Catalog& catalog_;
  FrozenTiles& frozen_;
  Fetches& fetches_;
  RowSlices& slices_;
  FieldWrites& field_writes_;
  IdSet<core::ArrayId>& written_;
  EarlyWrites* early_;
  std::set<std::uint16_t> runs_;  // the mailboxes in which the current sender has one
};

}  // namespace

void unpack(Catalog& catalog, const Traffic& traffic, std::span<OpenParcel> parcels,
            std::span<OpenParcel> tallied, FrozenTiles& frozen, Fetches& fetches, RowSlices& slices,
            FieldWrites& field_writes, IdSet<core::ArrayId>& written, EarlyWrites* early) {
  Unpacker unpacker(catalog, frozen, fetches, slices, field_writes, written, early);
  for (const Route& route : traffic.incoming) {
    const auto parcel = std::ranges::lower_bound(parcels, route.peer, {}, &OpenParcel::from);
    if (parcel != parcels.end() && parcel->from == route.peer)
      unpacker.route(route, parcel->reader);
  }
  auto next = tallied.begin();
  for (auto& [sender, reader] : parcels) {
    for (; next != tallied.end() && next->from < sender; ++next)
      unpacker.records(next->from, next->reader);
    unpacker.records(sender, reader);
  }
  for (; next != tallied.end(); ++next) unpacker.records(next->from, next->reader);
}

}  // namespace polder::worker
