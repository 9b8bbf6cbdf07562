#include "model/round_buffer.hpp"

#include "model/codec.hpp"

namespace polder {

TallyItems::TallyItems(const Tally& tally) : wrote_(tally.wrote), lines_(text_of(tally.lines)) {
  if (!tally.collectives.by_result.empty()) collectives_ = encode(tally.collectives).header;
}

std::size_t TallyItems::room() const {
  return RoundBuffer::room_for(0) + RoundBuffer::room_for(lines_.size()) +
         RoundBuffer::room_for(collectives_.size());
}

void TallyItems::add_to(RoundBuffer& buffer) const {
  if (wrote_) buffer.add(Label::kWrote, 0);
  if (!lines_.empty()) buffer.add(Label::kLines, bytes_in(lines_));
  if (!collectives_.empty()) buffer.add(Label::kCollectives, bytes_in(collectives_));
}

void merge(Tally& into, const RoundBuffer::Item& item) {
  if (item.label == Label::kWrote) into.wrote = true;
  if (item.label == Label::kCollectives) {
    merge(into.collectives, decode<Collectives>(chars_in(item.bytes)));
  }
}

}  // namespace polder
