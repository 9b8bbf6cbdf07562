#include "worker/outbox.hpp"

namespace polder::worker {
namespace {

constexpr std::size_t kMaxRecordBytes = std::size_t{1} << 30;

void append(Records& records, WriteHeader header, std::size_t element_size, Bytes values,
            Allocator& allocator) {
  while (!values.empty()) {
    header.size = values.size() <= kMaxRecordBytes ? values.size()
                                                   : kMaxRecordBytes / element_size * element_size;
    records.append(core::bytes_of(header), allocator);
    records.append(values.first(header.size), allocator);
    header.offset += header.size;
    values = values.subspan(header.size);
  }
}

void require_operation(const SharedArray& array, Operation operation) {
  if (operation != Operation::kPut) with_number_type(array.element().type, [](auto) {});
}

}  // namespace

void Outbox::write(SharedArray& array, Operation operation, Rank owner, const Point3& first,
                   Bytes values, Allocator& allocator) {
  Batch& batch = batches_[index(array.access_level(owner))];
  batch.wrote = true;
  const WriteHeader header{.offset = array.format_of(owner).offset(first),
                           .target = static_cast<std::uint16_t>(array.id()),
                           .operation = operation};
  append(batch.records[owner], header, array.element().size, values, allocator);
}

void Outbox::scatter(SharedArray& array, Operation operation, std::span<const Index> points,
                     Bytes values, Allocator& allocator) {
  require_operation(array, operation);
  const std::size_t count = points.size() / array.dimensions();
  array.require_values(values.size(), static_cast<Index>(count));
  const std::size_t size = array.element().size;
  for (std::size_t i = 0; i < count; ++i) {
    const Point3 point = array.point_at(points, i * array.dimensions());
    write(array, operation, array.owner(point), point, values.subspan(i * size, size), allocator);
  }
}

void Outbox::write_box(SharedArray& array, Operation operation, const Box3& box, Bytes values,
                       Allocator& allocator) {
  require_operation(array, operation);
  array.require_inside(box);
  array.require_values(values.size(), box.size());
  const std::size_t size = array.element().size;
  for (const SharedArray::Share& share : array.shares(box)) {
    for_each_row(share.box, [&](const Point3& first) {
      write(array, operation, share.owner, first,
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
        const WriteHeader header{.offset = target,
                                 .target = static_cast<std::uint16_t>(array.id())};
        append(batches_[index(array.level_of(owner))].records[owner], header, 1, values, allocator);
      }
    }
  };
  for (const std::uint64_t page : old.touched_pages()) {
    from.for_each_span_in_page(page, hand_over_span);
  }
}

void Outbox::post(Level level, Rank to, core::MailboxId mailbox, std::size_t element_size,
                  Bytes values, Allocator& allocator) {
  const WriteHeader header{.target = static_cast<std::uint16_t>(mailbox), .message = true};
  append(batches_[index(level)].records[to], header, element_size, values, allocator);
}

}  // namespace polder::worker
