#include "worker/saves/prefaulted_memory.hpp"

#include <utility>

#include "os/ipc/shared_memory.hpp"

namespace polder::worker {
namespace {

// Fewer are not worth a thread.
constexpr std::size_t kMinBatchPieces = 16;

}  // namespace

void PrefaultedMemory::grow_toward(std::uint64_t bytes) {
  const std::uint64_t worthwhile = (pieces_.size() + kMinBatchPieces) * kMaxPieceBytes;
  if (bytes < worthwhile) return;
  if (warming_.valid() && warming_.wait_for(Duration::zero()) != std::future_status::ready) return;
  // A view may name far more of a sparse tile than it writes, and a save leaves the rest out.
  bytes = std::min(bytes, private_resident_bytes());
  if (bytes < worthwhile) return;

  std::vector<std::shared_ptr<Buffer>> cold;
  while (pieces_.size() < bytes / kMaxPieceBytes) {
    cold.push_back(pieces_.emplace_back(port_.allocate_cold()));
  }
  // This changes no byte, so a save need not wait for it.
  warming_ = std::async(std::launch::async, [cold = std::move(cold)]() mutable {
    for (auto& piece : cold) std::exchange(piece, nullptr)->warm();
  });
}

std::shared_ptr<Buffer> PrefaultedMemory::allocate_cold() {
  if (pieces_.empty()) return port_.allocate_cold();
  std::shared_ptr<Buffer> piece = std::move(pieces_.front());
  pieces_.pop_front();
  return piece;
}

}  // namespace polder::worker
