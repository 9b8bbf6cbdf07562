// Asks other machines for an image, one after another.
#pragma once

#include "protocol/context.hpp"

namespace polder {

// A seat's part of the job save at that superstep.
Item file_item(const Context& context, Seat seat, Superstep job_save);

// A seat's file of the plan's fallback, for as long as the disks must keep that whole.
std::optional<SaveFile> fallback_file(const Context& context, Seat seat);

struct ImageSearch {
  // Call it until the image is on its way.
  void ask(Context& context, const Item& item, const Orders::Standing& orders);
  bool is_in_vain() const;

  bool is_only_repair = true;  // of a job save's file
  Time renewed;
  std::size_t due_holders_tried = 0;
  std::size_t strangers_tried = 0;
  Throttle asking;
};

}  // namespace polder
