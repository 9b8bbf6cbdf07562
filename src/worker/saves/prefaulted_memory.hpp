// Memory for the next save, faulted in while the program runs. Fresh memory costs several times as
// much as the copy into it.
#pragma once

#include <deque>
#include <future>

#include "model/worker_messages.hpp"

namespace polder::worker {

class PrefaultedMemory : public Allocator {
 public:
  explicit PrefaultedMemory(Port& port) : port_(port) {}

  // Does not wait for the memory. Call it often: it does nothing while the last call's work goes
  // on.
  void grow_toward(std::uint64_t bytes);

  std::shared_ptr<Buffer> allocate(std::size_t size) override { return port_.allocate(size); }
  std::shared_ptr<Buffer> allocate_cold() override;
  void clear() { pieces_.clear(); }

 private:
  Port& port_;
  std::deque<std::shared_ptr<Buffer>> pieces_;  // the warmest first
  std::future<void> warming_;
};

}  // namespace polder::worker
