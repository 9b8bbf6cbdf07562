#include "agent/workers/seat_table.hpp"

#include <fcntl.h>

#include <thread>

namespace polder {

SeatTable::SeatTable(asio::io_context& loop, Range<Rank> ranks, const Shape& shape,
                     Allocator& allocator, TableAgentSide::Listener listener)
    : table_(SharedTable::create(ranks)),
      agent_side_(*table_, shape, allocator, std::move(listener)),
      bell_(loop, checked(::fcntl(table_->bell(), F_DUPFD_CLOEXEC, 0), "cannot hear the bell")) {}

// Freeing a GiB of windows takes a third of a second, for which the agent would be silent.
SeatTable::~SeatTable() {
  std::thread([table = std::move(table_)] {}).detach();
}

void SeatTable::listen(std::function<void()> on_ring) {
  bell_.async_read_some(
      asio::buffer(&rings_, sizeof rings_),
      [weak = weak_from_this(), on_ring = std::move(on_ring)](std::error_code, auto) mutable {
        const auto self = weak.lock();
        if (!self) return;
        on_ring();
        self->listen(std::move(on_ring));
      });
}

}  // namespace polder
