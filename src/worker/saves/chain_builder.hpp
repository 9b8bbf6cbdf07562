// Makes each snapshot of a space from the one before it.
#pragma once

#include <string>
#include <string_view>

#include "model/snapshot.hpp"

namespace polder {

struct PageRef {
  std::uint64_t number = 0;
  const std::byte* bytes = nullptr;  // kPageBytes of them
};

// A publication is read at once, so it should stay in the cache. A large save should not.
enum class Purpose : bool { kPublication, kSave };

// Zeros if no segment holds it.
const std::byte* bytes_of_page(const Chain& chain, std::uint64_t number);

bool is_all_zero(std::span<const std::byte> bytes);  // of a page at most

// In order. The bytes are the segment's own.
std::vector<PageRef> pages_of(const Segment& segment);

// Makes `chain` hold these pages, which are in order. Those that have not changed cost nothing.
// Each segment stays over twice as large as the next, so a chain is short. It is at most a quarter
// larger than its first segment.
void update_chain(Chain& chain, std::vector<PageRef> pages, Allocator& allocator, Purpose purpose);

// A space that holds one byte string of any length, for a save.
void store_string(Chain& chain, std::string_view bytes, Allocator& allocator);
std::uint64_t stored_length(const Chain& chain);
std::string load_string(const Chain& chain);

}  // namespace polder
