// One seat's table, as its agent keeps it.
#pragma once

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>

#include "os/ipc/shared_table.hpp"
#include "protocol/rounds/table_agent_side.hpp"

namespace polder {

class SeatTable : public std::enable_shared_from_this<SeatTable> {
 public:
  SeatTable(asio::io_context& loop, Range<Rank> ranks, const Shape& shape, Allocator& allocator,
            TableAgentSide::Listener listener);
  SeatTable(const SeatTable&) = delete;
  SeatTable& operator=(const SeatTable&) = delete;
  ~SeatTable();

  // Calls `on_ring` whenever the workers ring, for as long as this object lives.
  void listen(std::function<void()> on_ring);

  SharedTable& table() const { return *table_; }
  TableAgentSide& agent_side() { return agent_side_; }

 private:
  std::unique_ptr<SharedTable> table_;
  TableAgentSide agent_side_;
  asio::posix::stream_descriptor bell_;
  std::uint64_t rings_ = 0;
};

}  // namespace polder
