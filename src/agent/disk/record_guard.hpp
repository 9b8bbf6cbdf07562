#pragma once

#include <functional>

#include "protocol/messages/records.hpp"

namespace polder {

// What must succeed before a record is written, and what waits for it. The first two block, and
// throw std::system_error.
struct RecordGuard {
  using Step = std::function<void(const DiskRecord&)>;

  Step everywhere = [](const DiskRecord&) {};
  Step on_this_disk = [](const DiskRecord&) {};  // the same without the archive, on any thread
  Step once_synced = [](const DiskRecord&) {};   // on this disk, whatever the archive then does
};

}  // namespace polder
