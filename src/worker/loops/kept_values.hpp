// The values of all kept variables at one moment, as a journal holds them.
#pragma once

#include <string>
#include <vector>

#include "model/bytes.hpp"
#include "model/operations.hpp"

namespace polder::worker {

struct KeptValue {
  std::uint64_t unit_bytes = 0;
  Bytes bytes;
};

void begin_kept_value(std::string& record, std::uint64_t unit_bytes, std::uint64_t size);
KeptValue take_kept_value(Bytes& record);  // from its front. An empty one at its end

// Most loops change little, and a plain `for` may run a million.
std::string changes_between(Bytes earlier_record, Bytes record);
std::string with_changes(Bytes earlier_record, Bytes changes);

}  // namespace polder::worker
