#include "model/round_buffer.hpp"

#include "model/codec.hpp"

namespace polder {
namespace {

struct PartName {
  core::StateId state{};
  Rank rank{};
};

}  // namespace

TallyItems::TallyItems(const Tally& tally) : tally_(tally) {
  if (!tally.collectives.by_result.empty()) collectives_ = encode(tally.collectives).header;
}

std::size_t TallyItems::room() const {
  std::size_t bytes = RoundBuffer::room_for(0) + RoundBuffer::room_for(collectives_.size());
  for (const Printout& lines : tally_.lines) bytes += RoundBuffer::room_for(size_of(lines.text));
  for (const auto& [state, parts] : tally_.large_parts) {
    for (const auto& [rank, part] : parts)
      bytes += RoundBuffer::room_for(sizeof(PartName) + size_of(part));
  }
  return bytes;
}

void TallyItems::add_to(RoundBuffer& buffer) const {
  if (tally_.wrote) buffer.add(Label::kWrote, 0);
  if (!collectives_.empty()) buffer.add(Label::kCollectives, bytes_in(collectives_));
  for (const Printout& lines : tally_.lines) buffer.add(Label::kLines, lines.text);
  for (const auto& [state, parts] : tally_.large_parts) {
    for (const auto& [rank, part] : parts)
      buffer.add(Label::kLargePart, part, core::bytes_of(PartName{state, rank}));
  }
}

void merge(Tally& into, const RoundBuffer::Item& item, Allocator* allocator) {
  if (item.label == Label::kWrote) {
    into.wrote = true;
  } else if (item.label == Label::kCollectives) {
    merge(into.collectives, decode<Collectives>(chars_in(item.bytes)));
  } else if (item.label == Label::kLargePart) {
    if (item.bytes.size() < sizeof(PartName)) throw Malformed("a part has no name");
    const auto [state, rank] = load_unaligned<PartName>(item.bytes.data());
    const Bytes part = item.bytes.subspan(sizeof(PartName));
    into.large_parts[state][rank] =
        allocator != nullptr ? to_blob(part, *allocator) : blob_over(part);
  }
}

}  // namespace polder
