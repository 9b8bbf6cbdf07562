#include "protocol/rounds/log_spiller.hpp"

#include <unordered_set>

namespace polder {
namespace {

Blob distinct_in_memory(const Blob& pieces) {
  std::unordered_set<const Buffer*> seen;
  Blob found;
  for (const Piece& piece : pieces) {
    if (!piece->is_on_disk() && seen.insert(piece.get()).second) found.push_back(piece);
  }
  return found;
}

}  // namespace

std::uint64_t bytes_in_memory(const Blob& pieces) { return size_of(distinct_in_memory(pieces)); }

Replacer::Replacer(const input::Spilled& spilled) {
  for (std::size_t at = 0; at < spilled.pieces.size(); ++at) {
    copies_.emplace(spilled.pieces[at], spilled.copies.at(at));
  }
}

void Replacer::operator()(Piece& piece) const {
  if (const auto copy = copies_.find(piece); copy != copies_.end()) piece = copy->second;
}

bool LogSpiller::make_room(Seat seat, const Blob& pieces, std::uint64_t room_bytes) {
  Blob excess = distinct_in_memory(pieces);
  while (!excess.empty() && excess.back()->size() <= room_bytes) {
    room_bytes -= excess.back()->size();
    excess.pop_back();
  }
  if (excess.empty()) return true;
  if (busy_.insert(seat).second) context_.emit(effect::Spill{seat, std::move(excess)});
  return false;
}

}  // namespace polder
