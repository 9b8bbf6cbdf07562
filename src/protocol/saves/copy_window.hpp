// How many pieces a copy may have asked for at a time.
#pragma once

#include <cstddef>

#include "model/ids.hpp"

namespace polder {

enum class Urgency : bool { kBackground, kAwaited };

// What workers wait for keeps all links busy. A save is copied behind the steps, whose halos share
// the network's queues with it, so its window shrinks whenever its own pieces begin to queue.
class CopyWindow {
 public:
  struct Bounds {
    std::size_t least;
    std::size_t most;
  };

  explicit CopyWindow(Urgency urgency = Urgency::kBackground, bool has_stencil = false);

  std::size_t window() const { return window_; }
  std::size_t reply() const;  // pieces to ask for in one go

  void observe(Duration latency);  // from asking for a piece until it came

 private:
  Bounds bounds_;
  Duration most_queueing_;
  std::size_t window_;
  Duration least_latency_ = Duration::max();
};

}  // namespace polder
