// A quick, exact code for arrays of numbers of 4 or 8 bytes, at any offset. It predicts each word
// from up to three before it, and keeps only as many bits as the errors need. Where that gains
// too little, it tries the code of record_code.hpp.
#pragma once

#include <optional>

#include "model/operations.hpp"

namespace polder {

// The room that squeeze() needs. It is a little more than `plain_size`.
std::size_t most_squeezed_size(std::size_t plain_size);

// Returns the start of `room`. Nothing if it would take `most_bytes` or more, which a small sample
// usually shows.
std::optional<Bytes> squeeze(Bytes plain, std::size_t most_bytes, std::span<std::byte> room);

// Whether these bytes expand to exactly that size.
bool is_squeezed_form(Bytes squeezed, std::size_t plain_size);

// Requires is_squeezed_form().
void expand(Bytes squeezed, std::span<std::byte> plain);

}  // namespace polder
