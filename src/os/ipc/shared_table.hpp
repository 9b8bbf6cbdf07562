// A table in a file that an agent shares with the workers of one seat.
#pragma once

#include "model/table.hpp"
#include "os/descriptor.hpp"
#include "os/ipc/shared_memory.hpp"

namespace polder {

// Workers sleep on futexes, and the agent on `bell`, which is an eventfd.
class SharedTable : private Mapping, public Table {
 public:
  static std::unique_ptr<SharedTable> create(Range<Rank> ranks);
  SharedTable(Descriptor file, Descriptor bell);

  int file() const { return file_.get(); }
  int bell() const { return bell_.get(); }

  void spin(const Condition& is_done, Time until) override;
  void await(Counter& counter, const Condition& is_done) override;
  void wake(Counter& counter) override;
  void ring() override;

 private:
  Descriptor file_;
  Descriptor bell_;
};

}  // namespace polder
