// What a list of lookups found: for each, its spans end to end.
//
// A scattered read has hundreds of lookups of a few bytes each, and a blob for each of them would
// cost more than all the rest of the read. So the short ones share a string. Whoever has the
// lookups knows their sizes, and so where each answer is.
#pragma once

#include <string>
#include <utility>

#include "model/bytes.hpp"
#include "model/ids.hpp"
#include "model/operations.hpp"

namespace polder {

struct Answers {
  static bool is_short(std::size_t size) { return size <= 128; }

  // Room for the next answer.
  std::span<std::byte> add_short(std::size_t size) {
    short_ones.resize(short_ones.size() + size);
    return std::as_writable_bytes(std::span(short_ones)).last(size);
  }
  void add(Blob answer) {
    if (!is_short(size_of(answer))) return long_ones.push_back(std::move(answer));
    for (const Piece& piece : answer) short_ones += chars_in(piece->bytes());
  }

  // Each in the order of the lookups.
  std::vector<Blob> long_ones;
  std::string short_ones;
  POLDER_FIELDS(long_ones, short_ones)
};

// Counts its way through Answers.
struct AnswerCursor {
  // Returns the offset of a short answer, or the index of a long one.
  std::size_t pass(std::size_t size) {
    return Answers::is_short(size) ? std::exchange(short_bytes, short_bytes + size) : long_ones++;
  }
  bool is_at_end(const Answers& answers) const {
    return short_bytes == answers.short_ones.size() && long_ones == answers.long_ones.size();
  }

  std::size_t short_bytes = 0;
  std::size_t long_ones = 0;
};

}  // namespace polder
