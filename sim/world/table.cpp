#include "world/table.hpp"

#include <sys/mman.h>

#include "world/world.hpp"

namespace polder::sim {
namespace {

constexpr std::size_t kTableBytes = std::size_t{64} << 20;

std::span<std::byte> new_table(Range<Rank> ranks) {
  void* base = ::mmap(nullptr, kTableBytes, PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (base == MAP_FAILED) throw std::bad_alloc();
  const std::span memory(static_cast<std::byte*>(base), kTableBytes);
  Table::lay(memory, ranks);
  return memory;
}

}  // namespace

SeatTable::SeatTable(Agent& agent, Range<Rank> ranks, TableAgentSide::Listener listener)
    : agent_(agent),
      memory_(new_table(ranks)),
      agent_side_(view_, agent.world().settings.shape, heap(), std::move(listener)) {}

SeatTable::~SeatTable() { ::munmap(memory_.data(), memory_.size()); }

void SeatTable::View::await(Counter& counter, const Condition& is_done) {
  while (!is_done()) {
    table_.sleepers_.emplace_back(&counter, worker_->weak_from_this());
    worker_->sleep();
  }
}

// A worker calls this when it has posted, so here is where its next step takes its time.
void SeatTable::View::wake(Counter& counter) {
  std::erase_if(table_.sleepers_, [&](const auto& sleeper) {
    if (sleeper.first != &counter) return false;
    if (const auto worker = sleeper.second.lock()) worker->wake();
    return true;
  });
  if (worker_) worker_->compute();
}

void SeatTable::View::ring() { table_.agent_.stir(); }

}  // namespace polder::sim
