#include "worker/fields/field_writes.hpp"

#include "model/codec.hpp"
#include "worker/saves/control_spaces.hpp"

namespace polder::worker {
namespace {

// An empty collective for no state.
constexpr core::StateId kSomeWorkerWrote{0xffffffff};

// Saves hold these.
struct RowHeader {
  WriteHeader write;
  Point3 first;
};

void require_operation(const Field& field, Operation operation) {
  if (operation != Operation::kPut) with_number_type(field.element.type, [](auto) {});
}

}  // namespace

void FieldWrites::add(core::ArrayId id, Operation operation, const Point3& first, Bytes values) {
  const WriteHeader header{0, static_cast<std::uint32_t>(values.size()),
                           static_cast<std::uint16_t>(number_of_field(id)), operation,
                           RecordKind::kField};
  waiting_.append(chars_in(core::bytes_of(RowHeader{header, first}))).append(chars_in(values));
}

void FieldWrites::scatter(core::ArrayId id, Operation operation, std::span<const Index> indices,
                          Bytes values) {
  const Field& field = fields_.accessible(id);
  require_operation(field, operation);
  for (const Point3& point : field.checked(indices, values.size())) {
    add(id, operation, point, values.first(field.element.size));
    values = values.subspan(field.element.size);
  }
}

void FieldWrites::write_box(core::ArrayId id, Operation operation, const Box3& box, Bytes values) {
  const Field& field = fields_.accessible(id);
  require_operation(field, operation);
  field.check(box, values.size());
  const std::size_t row_bytes = box.extent(2) * field.element.size;
  for_each_row(box, [&](const Point3& first) {
    add(id, operation, first, values.first(row_bytes));
    values = values.subspan(row_bytes);
  });
}

void FieldWrites::announce(Collectives& tally) {
  announced_.swap(waiting_);
  if (!announced_.empty()) tally.by_result[kSomeWorkerWrote] = {Collective::Kind::kGather};
}

bool FieldWrites::are_announced(const Collectives& total) {
  return total.by_result.contains(kSomeWorkerWrote);
}

std::map<Rank, OutgoingBytes> FieldWrites::take_records(Allocator& allocator) {
  std::map<Rank, OutgoingBytes> records;
  for (Bytes rest = bytes_in(announced_); !rest.empty();) {
    auto [header, cell] = load_unaligned<RowHeader>(rest.data());
    rest = rest.subspan(sizeof(RowHeader));
    const Field& field = fields_[id_of_field(header.target)];
    if (!field.grid->is_live())
      throw UsageError("a stencil was destroyed while writes to it were waiting");
    const std::size_t size = field.element.size;
    for (std::size_t left = header.size; left > 0; left -= header.size) {
      const BoxOwners::Owner* const owner = field.grid->owners.find(cell);
      POLDER_ASSERT(owner != nullptr);
      header.offset = ordinal_in(owner->box, cell) * size;
      header.size = std::min(left, (owner->box.end[2] - cell[2]) * size);
      records[static_cast<Rank>(owner->rank)].append(header, rest.first(header.size), allocator);
      rest = rest.subspan(header.size);
      cell[2] = owner->box.end[2];
    }
  }
  announced_.clear();
  cells_.clear();
  return records;
}

void FieldWrites::land(const WriteHeader& header, BlobReader& parcel) {
  Field& field = fields_[id_of_field(header.target)];
  field.copy.note_change({header.offset, header.size});
  const auto [cells, is_new] = cells_.try_emplace(header.target);
  if (is_new) {
    field.grid->holder->will_land_writes(field.number);
    cells->second = field.grid->holder->held_cells(field.number);
  }
  const std::size_t unit = header.operation == Operation::kPut ? 1 : field.element.size;
  for_each_run(cells->second, field.element.size, {header.offset, header.size},
               [&](std::span<std::byte> row) {
                 parcel.consume(row.size(), unit, [&](std::size_t done, Bytes values) {
                   apply_operation(header.operation, field.element.type, &row[done], values);
                 });
               });
}

void FieldWrites::save(Snapshot& state, Allocator& allocator) const {
  if (waiting_.empty() && announced_.empty()) return;
  store_string(state[space_id(ControlSpace::kFieldWrites)],
               encode(std::pair(waiting_, announced_)).header, allocator);
}

bool FieldWrites::wait_in(const Snapshot& state) {
  return state.contains(space_id(ControlSpace::kFieldWrites));
}

void FieldWrites::restore(const Snapshot& state) {
  const auto space = state.find(space_id(ControlSpace::kFieldWrites));
  if (space == state.end()) return;
  std::tie(waiting_, announced_) =
      decode<std::pair<std::string, std::string>>(load_string(space->second));
}

}  // namespace polder::worker
