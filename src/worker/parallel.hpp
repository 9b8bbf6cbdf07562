#pragma once

#include <algorithm>
#include <atomic>
#include <thread>
#include <vector>

namespace polder {

// Calls `work` with each number below `count`, where each call moves about `bytes_each`. A worker
// waits for its large copies, and one core cannot keep the memory busy, but a few can.
template <class Work>
void for_each_in_parallel(std::size_t count, std::size_t bytes_each, Work work) {
  constexpr std::size_t kMaxThreads = 4;
  constexpr std::size_t kBytesForThread = std::size_t{3} << 20;
  constexpr std::size_t kBytesAtOnce = std::size_t{512} << 10;
  const std::size_t thread_count = std::min(count * bytes_each / kBytesForThread, kMaxThreads);
  const std::size_t at_once = std::max<std::size_t>(kBytesAtOnce / bytes_each, 1);
  // Shares are not fixed, so a thread that gets no core holds nobody up for long.
  std::atomic<std::size_t> next = 0;
  const auto help = [&] {
    for (std::size_t first = 0; (first = next.fetch_add(at_once)) < count;) {
      for (std::size_t i = first; i < std::min(first + at_once, count); ++i) work(i);
    }
  };
  std::vector<std::jthread> helpers;
  while (helpers.size() + 1 < thread_count) helpers.emplace_back(help);
  help();
}

}  // namespace polder
