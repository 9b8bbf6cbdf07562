// When most disks stand still together, nobody is to blame: they share a file server, and the job
// waits it out. journal/stalls-of-shared-storage.md has the reasons.
//
// A disk shows a stall only while it has work. So each letter says whether its sender's disk
// stands, and whoever hears that tries its own.
#pragma once

#include "protocol/context.hpp"

namespace polder {

// Longer than an everyday sync.
inline constexpr Duration kDiskStandsAfter = 3s;

class StorageWatch {
 public:
  explicit StorageWatch(Context& context) : context_(context) {}

  void think(bool is_root);  // once in a heartbeat

 private:
  Context& context_;
  Throttle trying_;
  bool has_said_so_ = false;
};

}  // namespace polder
