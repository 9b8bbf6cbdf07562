// An exact code for rows of short records that differ in few bytes, as scattered writes do. It
// keeps the bytes that differ from those one record before. The functions are as in squeeze.hpp.
#pragma once

#include <optional>

#include "model/operations.hpp"

namespace polder::record_code {

// The form begins with the size of a record, which is at least this.
inline constexpr std::size_t kLeastRecordBytes = 16;

std::optional<Bytes> squeeze(Bytes plain, std::size_t most_bytes, std::span<std::byte> room);
bool is_squeezed_form(Bytes squeezed, std::size_t plain_size);
void expand(Bytes squeezed, std::span<std::byte> plain);

}  // namespace polder::record_code
