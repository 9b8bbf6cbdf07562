// What a read costs an agent, which does nothing else while it answers one.
#pragma once

#include "model/worker_messages.hpp"

namespace polder {

struct ReadSize {
  std::uint64_t bytes = 0;
  std::uint64_t spans = 0;

  bool fits(ReadSize limit) const { return bytes <= limit.bytes && spans <= limit.spans; }
};

// Either takes a few hundredths of a second.
inline constexpr ReadSize kLargestRead{std::uint64_t{32} << 20, std::uint64_t{128} << 10};

// A worker asks for no more at once, so that an answer is still in the cache when it is copied.
inline constexpr ReadSize kInstalment{std::uint64_t{8} << 20, kLargestRead.spans};

std::size_t answer_size(const Lookup& lookup);
ReadSize size_of(const std::vector<Lookup>& lookups);

// One Read of several. `places` says which of the whole read's lookups each of its own continues.
struct Instalment {
  std::vector<Lookup> lookups;
  std::vector<std::size_t> places;
};

// Each has a share of every lookup that is not done yet, so that all owners keep working.
std::vector<Instalment> cut_into_instalments(std::vector<Lookup> lookups);

}  // namespace polder
