// A cause log travels in parts, each of which the receiver asks for by what it has. A part is not
// closed, so nothing may use one before all have come.
#pragma once

#include <optional>

#include "protocol/observations/cause_log.hpp"

namespace polder {

struct CauseLogPart {
  CauseExtent after;  // what the receiver must have
  CauseLog values;
  CauseExtent whole;  // of the log that it is a part of

  POLDER_FIELDS(after, values, whole)
};

inline CauseLogPart next_part(const CauseLog& log, const CauseExtent& after,
                              const CauseExtent& whole, std::size_t room_bytes) {
  return {after, log.between(after, whole, room_bytes), whole};
}

class ArrivingLog {
 public:
  CauseExtent extent() const { return so_far_.extent(); }
  void skip(const CauseLog& held);  // which need not come, and is left out of what add() returns

  // Returns the whole log, if this part has completed it.
  std::optional<CauseLog> add(const CauseLogPart& part);

 private:
  CauseLog so_far_;
};

}  // namespace polder
