#include "worker/rounds/tallied_writes.hpp"

#include "model/reserved_results.hpp"
#include "worker/loops/comparable.hpp"

namespace polder::worker {
namespace {

// Comes before one owner's records.
struct Heading {
  std::uint32_t owner = 0;
  std::uint32_t size = 0;
};

// A write lies within one row.
bool may_show_in_halo(SharedArray& array, Rank owner, const Tile::Write& write) {
  if (array.may_show_own_cells()) return true;
  const TileFormat& format = array.format_of(owner);
  const Point3 first = format.cell_at(static_cast<Index>(write.offset));
  const Box3 cells{first, plus(first, {1, 1, std::ssize(write.values) / format.element_bytes})};
  return !format.tile.covers(intersection(array.seen_from(cells), array.bounds()));
}

}  // namespace

// A stencil's pod replays one seat alone, and the agent then checks only its parcels.
void tally_writes(Batch& batch, Catalog& catalog, std::size_t pod_size, Rank self,
                  Collectives& own) {
  if (!batch.wrote) return;
  std::size_t size = 0;
  for (const auto& [owner, records] : batch.records) size += sizeof(Heading) + records.size();
  if (size > share_of_tally(pod_size) || has_stencil(catalog)) return;

  std::string part(size, '\0');
  std::span<std::byte> rest = std::as_writable_bytes(std::span(part));
  for (const auto& entry : batch.records) {
    const Rank owner = entry.first;
    const Heading heading{static_cast<std::uint32_t>(index(owner)),
                          static_cast<std::uint32_t>(entry.second.size())};
    BlobWriter writer(rest.first(sizeof heading + heading.size));
    writer.write(core::bytes_of(heading));
    entry.second.write_to(writer);
    bool shows = false;
    const auto look = [&](SharedArray& array, Operation, const Tile::Write& write) {
      shows = shows || may_show_in_halo(array, owner, write);
    };
    if (!for_each_write(rest.subspan(sizeof heading, heading.size), catalog, look) || shows) return;
    rest = rest.subspan(sizeof heading + heading.size);
  }
  own.by_result[kTalliedWrites] = {.kind = Collective::Kind::kGather,
                                   .parts = {{self, std::move(part)}}};
  batch.records.clear();
  batch.wrote = false;
}

std::vector<TalliedRecords> tallied_records(const Collectives& total) {
  std::vector<TalliedRecords> found;
  const auto writes = total.by_result.find(kTalliedWrites);
  if (writes == total.by_result.end()) return found;
  for (const auto& [sender, part] : writes->second.parts) {
    for (Bytes rest = bytes_in(part); !rest.empty();) {
      const auto [owner, size] = load_unaligned<Heading>(rest.data());
      found.push_back({sender, static_cast<Rank>(owner), rest.subspan(sizeof(Heading), size)});
      rest = rest.subspan(sizeof(Heading) + size);
    }
  }
  return found;
}

bool for_each_write(Bytes records, Catalog& catalog, const WriteVisitor& visit) {
  while (!records.empty()) {
    const auto header = load_unaligned<WriteHeader>(records.data());
    if (header.kind != RecordKind::kSpan && header.kind != RecordKind::kCells) return false;
    SharedArray& array = catalog[core::ArrayId{header.target}];
    Bytes body = records.subspan(sizeof header, header.size);
    records = records.subspan(sizeof header + header.size);
    if (header.kind == RecordKind::kSpan) {
      visit(array, header.operation, {header.offset, body});
      continue;
    }
    const std::size_t size = array.element().size;
    for (; !body.empty(); body = body.subspan(sizeof(CellOffset) + size)) {
      visit(array, header.operation,
            {load_unaligned<CellOffset>(body.data()), body.subspan(sizeof(CellOffset), size)});
    }
  }
  return true;
}

}  // namespace polder::worker
