#include "worker/rounds/pushed_cells.hpp"

#include <pmmintrin.h>

#include "model/reserved_results.hpp"

namespace polder::worker {
namespace {

constexpr std::size_t kMostKnown = 256;
constexpr std::size_t kLargestCellBytes = 64;

// A superstep can take several rounds.
constexpr std::uint64_t kRoundsOfARepeat = 8;
constexpr std::uint64_t kRoundsBetweenWishes = 64;
constexpr std::uint64_t kRoundsOfAWish = 2 * kRoundsBetweenWishes;

// A wish has no value. That of a push follows.
struct Entry {
  std::uint64_t offset = 0;
  std::uint32_t owner = 0;
  std::uint16_t array = 0;
  std::uint16_t size = 0;
};

// Unless the part would grow beyond `most_bytes`.
void append(std::string& part, std::size_t most_bytes, const PushedCells::Cell& cell, Bytes value) {
  const Entry entry{cell.offset, static_cast<std::uint32_t>(index(cell.owner)),
                    static_cast<std::uint16_t>(cell.array),
                    static_cast<std::uint16_t>(value.size())};
  if (part.size() + sizeof entry + value.size() <= most_bytes)
    part.append(chars_in(core::bytes_of(entry))).append(chars_in(value));
}

// Owner and reader each apply the writes, so both must round as the other does.
bool has_usual_arithmetic() {
  return (_mm_getcsr() & (_MM_ROUND_MASK | _MM_FLUSH_ZERO_MASK | _MM_DENORMALS_ZERO_MASK)) == 0;
}

// Which of two NaNs a sum keeps is the compiler's choice, in each place anew.
bool is_nan(core::Type type, const std::byte* value) {
  return with_number_type(type, [&]<class T>(T) { return std::isnan(load_unaligned<T>(value)); });
}

}  // namespace

Bytes PushedCells::find(const Cell& cell, Round round) {
  const auto found = known_.find(cell);
  if (found == known_.end()) return {};
  Known& known = found->second;
  const bool repeats = known.read < round && round <= known.read + kRoundsOfARepeat;
  known.read = round;
  if (repeats && (!known.wished || *known.wished + kRoundsBetweenWishes <= round) &&
      shape_.pod_of(cell.owner) == shape_.pod_of(self_) && wishes_.size() < kMostKnown) {
    known.wished = round;
    wishes_.push_back(cell);
  }
  return known.round == round ? bytes_in(known.value) : Bytes();
}

// Reads that never repeat would fill it. Those that do are soon learnt again.
void PushedCells::note_value(const Cell& cell, Round round, Bytes value) {
  if (value.size() > kLargestCellBytes) return;
  if (known_.size() == kMostKnown && !known_.contains(cell)) {
    std::erase_if(known_, [](const auto& entry) { return !entry.second.wished; });
    if (known_.size() > kMostKnown / 2) known_.clear();
  }
  Known& known = known_[cell];
  known.round = known.read = round;
  known.value = chars_in(value);
}

void PushedCells::contribute(Round round, Collectives& own) {
  if (wishes_.empty() && pushing_.empty()) return;
  const std::size_t most_bytes = share_of_tally(shape_.sizes.back());
  std::string part;
  std::erase_if(pushing_, [&](const auto& entry) { return entry.second + kRoundsOfAWish < round; });
  if (!has_usual_arithmetic()) pushing_.clear();
  for (const auto& [cell, wished] : pushing_) {
    SharedArray& array = catalog_[cell.array];
    const Bytes tile(array.tile().front(), array.tile().format().bytes);
    // The wish may be older than the layout.
    if (cell.offset + array.element().size <= tile.size())
      append(part, most_bytes, cell, tile.subspan(cell.offset, array.element().size));
  }
  const std::size_t pushed_bytes = part.size();
  for (const Cell& cell : wishes_) append(part, pushed_bytes + most_bytes, cell, {});
  wishes_.clear();
  own.by_result[kPushedCells] = {.kind = Collective::Kind::kGather,
                                 .parts = {{self_, std::move(part)}}};
}

void PushedCells::take(Round round, const Tally& total, std::span<const TalliedRecords> writes) {
  const auto pushed = total.collectives.by_result.find(kPushedCells);
  if (pushed == total.collectives.by_result.end() || !has_usual_arithmetic()) return;
  const bool sees_all_writes = !total.wrote && !catalog_.traffic(shape_.pod_level()).transfers_show;
  for (const auto& [sender, part] : pushed->second.parts)
    take_part(round, bytes_in(part), sees_all_writes);
  if (!sees_all_writes || known_.empty()) return;

  for (const TalliedRecords& some : writes) {
    for_each_write(some.records, catalog_,
                   [&](SharedArray& array, Operation operation, const Tile::Write& write) {
                     const std::size_t size = array.element().size;
                     for (std::size_t at = 0; at < write.values.size(); at += size) {
                       const auto found = known_.find({write.offset + at, some.owner, array.id()});
                       if (found == known_.end() || found->second.round != round) continue;
                       auto* const value = reinterpret_cast<std::byte*>(found->second.value.data());
                       const core::Type type = array.element().type;
                       apply_operation(operation, type, value, write.values.subspan(at, size));
                       if (operation == Operation::kAdd && is_nan(type, value))
                         found->second.round.reset();
                     }
                   });
  }
}

void PushedCells::take_part(Round round, Bytes part, bool trusts_values) {
  while (!part.empty()) {
    const auto entry = load_unaligned<Entry>(part.data());
    const Cell cell{entry.offset, static_cast<Rank>(entry.owner), core::ArrayId{entry.array}};
    const Bytes value = part.subspan(sizeof entry, entry.size);
    part = part.subspan(sizeof entry + entry.size);
    if (value.empty()) {
      const bool has_room = pushing_.size() * sizeof entry < share_of_tally(shape_.sizes.back());
      if (cell.owner == self_ && (has_room || pushing_.contains(cell))) pushing_[cell] = round;
    } else if (const auto found = known_.find(cell); trusts_values && found != known_.end()) {
      found->second.round = round;
      found->second.value = chars_in(value);
    }
  }
}

}  // namespace polder::worker
