#include "agent/watches/warm_memory.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <condition_variable>

#include "agent/host.hpp"

namespace polder {
namespace {

constexpr std::size_t kPageBytes = 4096;

void hold_until_stopped(const std::stop_token& stop, std::uint64_t wanted) {
  const std::size_t bytes =
      std::min(wanted, available_memory_bytes() / WarmMemory::kShareOfAvailable);
  void* memory = ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return;
  ::madvise(memory, bytes, MADV_HUGEPAGE);
  for (std::size_t at = 0; at < bytes && !stop.stop_requested(); at += kPageBytes) {
    static_cast<char*>(memory)[at] = 1;
  }
  ::madvise(memory, bytes, MADV_FREE);

  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait(lock, stop, [] { return false; });
  ::munmap(memory, bytes);
}

}  // namespace

void WarmMemory::hold_at_least(std::uint64_t bytes) {
  if (bytes <= bytes_) return;
  bytes_ = bytes;
  holder_ = std::jthread(hold_until_stopped, bytes);
}

void WarmMemory::release() {
  bytes_ = 0;
  holder_.request_stop();
}

}  // namespace polder
