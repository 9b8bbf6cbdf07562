// Moves what a log holds beyond its budget to the disk. A full log must still take the rounds that
// bring every pod to a save, and a burst or a pod that is far ahead can make those many.
#pragma once

#include <unordered_map>

#include "protocol/context.hpp"

namespace polder {

// Counts a piece once, however often it is listed.
std::uint64_t bytes_in_memory(const Blob& pieces);

// Swaps pieces for their copies on the disk, which read the same.
class Replacer {
 public:
  explicit Replacer(const input::Spilled& spilled);
  void operator()(Piece& piece) const;

 private:
  std::unordered_map<Piece, Piece> copies_;
};

class LogSpiller {
 public:
  explicit LogSpiller(Context& context) : context_(context) {}

  bool is_busy(Seat seat) const { return busy_.contains(seat); }

  // True if the pieces take no more memory than `room_bytes`. If not, the first go to the disk.
  bool make_room(Seat seat, const Blob& pieces, std::uint64_t room_bytes);
  void note_spilled(Seat seat) { busy_.erase(seat); }

 private:
  Context& context_;
  std::set<Seat> busy_;
};

}  // namespace polder
