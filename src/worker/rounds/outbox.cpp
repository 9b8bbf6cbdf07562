#include "worker/rounds/outbox.hpp"

namespace polder::worker {
namespace {

constexpr std::size_t kMaxRecordBytes = std::size_t{1} << 30;

void append(OutgoingBytes& records, WriteHeader header, std::size_t element_size, Bytes values,
            Allocator& allocator) {
  while (!values.empty()) {
    header.size = values.size() <= kMaxRecordBytes ? values.size()
                                                   : kMaxRecordBytes / element_size * element_size;
    records.append(header, values.first(header.size), allocator);
    header.offset += header.size;
    values = values.subspan(header.size);
  }
}

WriteHeader header_for(const SharedArray& array, Operation operation, std::uint64_t offset) {
  return {
      .offset = offset, .target = static_cast<std::uint16_t>(array.id()), .operation = operation};
}

void require_operation(const SharedArray& array, Operation operation) {
  if (operation != Operation::kPut) with_number_type(array.element().type, [](auto) {});
}

}  // namespace

OutgoingBytes& Outbox::records_for(SharedArray& array, Rank owner) {
  Batch& batch = batches_[index(array.access_level(owner))];
  batch.wrote = true;
  return batch.records[owner];
}

void Outbox::scatter(SharedArray& array, Operation operation, std::span<const Index> points,
                     Bytes values, Allocator& allocator) {
  require_operation(array, operation);
  array.require_values(values.size(), static_cast<Index>(points.size() / array.dimensions()));
  const std::size_t size = array.element().size;
  const std::size_t dimensions = array.dimensions();
  for (std::size_t first = 0; first * size < values.size();) {
    const std::size_t count =
        std::min(values.size() / size - first, CellSorter::most_points(array));
    scatter_some(array, operation, points.subspan(first * dimensions, count * dimensions),
                 values.subspan(first * size, count * size), allocator);
    first += count;
  }
}

void Outbox::scatter_some(SharedArray& array, Operation operation, std::span<const Index> points,
                          Bytes values, Allocator& allocator) {
  const std::size_t size = array.element().size;
  WriteHeader header = header_for(array, operation, 0);
  const auto runs = values.size() > size ? sorter_.sort(array, points, values)
                                         : std::span<const CellSorter::Run>();
  for (const auto& [owner, cells] : runs) {
    header.kind = RecordKind::kCells;
    header.size = cells.size();
    records_for(array, owner).append(header, cells, allocator);
  }
  if (!runs.empty()) return;
  header.size = size;
  array.locate(points, [&](std::size_t number, Rank owner, std::uint64_t offset) {
    header.offset = offset;
    records_for(array, owner).append(header, values.subspan(number * size, size), allocator);
  });
}

void Outbox::write_box(SharedArray& array, Operation operation, const Box3& box, Bytes values,
                       Allocator& allocator) {
  require_operation(array, operation);
  array.require_inside(box);
  array.require_values(values.size(), box.size());
  const std::size_t size = array.element().size;
  for (const SharedArray::Share& share : array.shares(box)) {
    OutgoingBytes& records = records_for(array, share.owner);
    const TileFormat& format = array.format_of(share.owner);
    for_each_row(share.box, [&](const Point3& first) {
      append(records, header_for(array, operation, format.offset(first)), size,
             values.subspan(ordinal_in(box, first) * size, share.box.extent(2) * size), allocator);
    });
  }
}

// A new tile starts as zeros. Which pages were touched can differ in a replay, so the values decide
// what is left out. A page may end inside an element.
void Outbox::hand_over(SharedArray& array, const Tile& old, Allocator& allocator) {
  const TileFormat& from = old.format();
  if (old.is_dense()) array.tile().expect_dense();
  const auto hand_over_span = [&](std::uint64_t offset, std::uint64_t size) {
    for (Bytes rest(old.front() + offset, size); !rest.empty();) {
      const Index at = rest.data() - old.front();
      const Point3 cell = from.cell_at(at);
      const Index within = at - static_cast<Index>(from.offset(cell));
      const Rank owner = array.owner(cell);
      const TileFormat& to = array.format_of(owner);
      const Index room = (to.tile.end[2] - cell[2]) * to.element_bytes - within;
      const Bytes values = rest.first(std::min<std::size_t>(rest.size(), room));
      rest = rest.subspan(values.size());
      if (is_all_zero(values)) continue;
      const std::uint64_t target = to.offset(cell) + within;
      if (owner == array.self()) {
        array.tile().apply(Operation::kPut, {target, values});
      } else {
        const WriteHeader header = header_for(array, Operation::kPut, target);
        append(batches_[index(array.level_of(owner))].records[owner], header, 1, values, allocator);
      }
    }
  };
  for (const std::uint64_t page : old.history().touched_pages()) {
    from.for_each_span_in_page(page, hand_over_span);
  }
}

void Outbox::post(Level level, Rank to, core::MailboxId mailbox, std::size_t element_size,
                  Bytes values, Allocator& allocator) {
  const WriteHeader header{.target = static_cast<std::uint16_t>(mailbox),
                           .kind = RecordKind::kMessages};
  append(batches_[index(level)].records[to], header, element_size, values, allocator);
}

}  // namespace polder::worker
