#include "worker/rounds/early_writes.hpp"

#include <ranges>
#include <utility>

namespace polder::worker {
namespace {

bool has_turn(const EarlyWrites::Entry& entry) { return entry.turn.has_value(); }

}  // namespace

Bytes EarlyWrites::old_values_of(const Entry& entry) const {
  return bytes_in(bytes_).subspan(entry.at, entry.size);
}

Bytes EarlyWrites::values_of(const Entry& entry) const {
  return bytes_in(bytes_).subspan(entry.at + entry.size, entry.size);
}

void EarlyWrites::land(SharedArray& array, Operation operation, const Tile::Write& write,
                       std::optional<WriteTurn> turn) {
  entries_.push_back({&array, operation, turn, write.offset, write.values.size(), bytes_.size()});
  bytes_ += chars_in({array.tile().newest() + write.offset, write.values.size()});
  bytes_ += chars_in(write.values);
  array.tile().apply(operation, write);
}

void EarlyWrites::land_cells(SharedArray& array, Operation operation, Bytes records,
                             Tile::RecordLayout layout, WriteTurn turn) {
  const std::size_t first = bytes_.size();
  entries_.push_back({&array, operation, turn, 0, records.size(), first, layout});
  bytes_.append(chars_in(records)).append(chars_in(records));
  const std::size_t size = array.element().size;
  for (std::size_t at = 0; at < records.size(); at += layout.value_at + size) {
    const std::uint64_t offset = layout.offset_in(&records[at]);
    POLDER_ASSERT(offset <= array.tile().format().bytes - size);
    std::memcpy(&bytes_[first + at + layout.value_at], array.tile().front() + offset, size);
  }
  array.tile().apply_to_cells(operation, records, layout);
}

void EarlyWrites::take_back() {
  if (entries_.empty() || std::exchange(is_taken_back_, true)) return;
  for (const Entry& entry : std::views::reverse(entries_)) {
    entry.array->tile().apply(Operation::kPut, {entry.offset, old_values_of(entry)});
  }
}

void EarlyWrites::settle() {
  if (std::exchange(is_taken_back_, false)) {
    for (const Entry& entry : entries_) {
      Tile& tile = entry.array->tile();
      std::memcpy(&bytes_[entry.at], tile.newest() + entry.offset, entry.size);
      tile.apply(entry.operation, {entry.offset, values_of(entry)});
    }
  }
  std::erase_if(entries_, std::not_fn(has_turn));
}

void EarlyWrites::clear() {
  entries_.clear();
  bytes_.clear();
}

std::vector<EarlyWrites::Entry> EarlyWrites::withdraw() {
  std::vector<Entry> withdrawn;
  std::ranges::copy_if(entries_, std::back_inserter(withdrawn), has_turn);
  std::erase_if(entries_, has_turn);
  for (const Entry& entry : std::views::reverse(withdrawn)) {
    if (entry.is_list()) {
      entry.array->tile().apply_to_cells(Operation::kPut, old_values_of(entry), entry.cells);
    } else {
      entry.array->tile().apply(Operation::kPut, {entry.offset, old_values_of(entry)});
    }
  }
  POLDER_ASSERT(std::ranges::is_sorted(withdrawn, {}, &Entry::turn));
  return withdrawn;
}

void EarlyWrites::withdraw_from(FrozenTiles& frozen) const {
  for (const Entry& entry : std::views::reverse(entries_)) {
    const auto tile = frozen.find(entry.array->id());
    if (!entry.turn || tile == frozen.end()) continue;
    tile->second.apply(Operation::kPut, entry.offset, old_values_of(entry));
  }
}

}  // namespace polder::worker
