#pragma once

#include <functional>

#include "protocol/messages/records.hpp"

namespace polder {

// What must succeed before a record is written. Both block, and throw std::system_error.
struct RecordGuard {
  using Step = std::function<void(const DiskRecord&)>;

  Step everywhere = [](const DiskRecord&) {};
  Step on_this_disk = [](const DiskRecord&) {};  // the same without the archive, on any thread
};

}  // namespace polder
