// Copying against copy-on-write, for eight workers that save 512 MiB each at the same moment. Each
// row gives the stall, and all that the save adds to it and to the steps that change the whole
// state once: one step of `churn`, or fifty of `trickle`.
#include <emmintrin.h>
#include <fmt/core.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <csignal>
#include <thread>
#include <vector>

#include "model/bytes.hpp"

namespace {

using polder::kMaxPieceBytes;

constexpr std::size_t kWorkers = 8;
constexpr std::size_t kSaves = 5;
constexpr std::size_t kStateBytes = std::size_t{512} << 20;
constexpr std::size_t kBlockBytes = std::size_t{2} << 20;
constexpr std::size_t kBlocks = kStateBytes / kBlockBytes;

enum class Block { kProtected, kCopying, kCopied };

std::byte* state = nullptr;
std::byte* saved = nullptr;
std::array<std::atomic<Block>, kBlocks> blocks;
pthread_barrier_t* barrier = nullptr;

std::byte* map(int flags, std::size_t size) {
  return static_cast<std::byte*>(
      ::mmap(nullptr, size, PROT_READ | PROT_WRITE, flags | MAP_ANONYMOUS, -1, 0));
}

// Of the slowest worker.
double milliseconds(auto work) {
  ::pthread_barrier_wait(barrier);
  const auto start = std::chrono::steady_clock::now();
  work();
  ::pthread_barrier_wait(barrier);
  return std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - start)
      .count();
}

void sweep(std::size_t steps) {
  const std::span cells(reinterpret_cast<double*>(state), kStateBytes / sizeof(double));
  for (std::size_t step = 0; step < steps; ++step) {
    for (double& cell : cells.subspan(cells.size() / steps * step, cells.size() / steps)) {
      cell = 0.999 * cell + 1;
    }
    ::pthread_barrier_wait(barrier);
  }
}

void copy(std::size_t block) {
  for (std::size_t at = block * kBlockBytes; at < (block + 1) * kBlockBytes; at += kMaxPieceBytes) {
    const auto* from = reinterpret_cast<const __m128i*>(state + at);
    auto* to = reinterpret_cast<__m128i*>(saved + at);
    for (std::size_t i = 0; i < kMaxPieceBytes / sizeof *to; ++i) _mm_stream_si128(to + i, from[i]);
    polder::digest_of({state + at, kMaxPieceBytes});
  }
  _mm_sfence();
}

void copy_and_release(std::size_t block) {
  Block expected = Block::kProtected;
  if (!blocks[block].compare_exchange_strong(expected, Block::kCopying)) return;
  copy(block);
  ::mprotect(state + block * kBlockBytes, kBlockBytes, PROT_READ | PROT_WRITE);
  blocks[block] = Block::kCopied;
}

void on_fault(int, siginfo_t* fault, void*) {
  const std::size_t block = (static_cast<std::byte*>(fault->si_addr) - state) / kBlockBytes;
  copy_and_release(block);
  while (blocks[block] != Block::kCopied) std::this_thread::yield();
}

std::vector<std::jthread> start_threads(std::size_t count, void (*work)(std::size_t)) {
  std::vector<std::jthread> threads;
  for (std::size_t first = 0; first < count; ++first) {
    threads.emplace_back([=] {
      for (std::size_t block = first; block < kBlocks; block += count) work(block);
    });
  }
  return threads;
}

void compare(bool reports, std::size_t steps, bool on_write, std::size_t thread_count) {
  std::vector<double> stalls;
  std::vector<double> costs;
  for (std::size_t save = 0; save < kSaves; ++save) {
    const double plain = milliseconds([&] { sweep(steps); });
    std::vector<std::jthread> threads;
    stalls.push_back(milliseconds([&] {
      if (!on_write) return void(start_threads(thread_count, copy));
      std::ranges::fill(blocks, Block::kProtected);
      ::mprotect(state, kStateBytes, PROT_READ);
      threads = start_threads(thread_count, copy_and_release);
    }));
    costs.push_back(stalls.back() + milliseconds([&] { sweep(steps); }) - plain);
  }
  if (!reports) return;
  std::ranges::sort(stalls);
  std::ranges::sort(costs);
  fmt::print("{:<8} {:<14} {} threads: stall {:.0f} ms, in all {:.0f} ms ({:.0f} to {:.0f})\n",
             steps == 1 ? "churn" : "trickle", on_write ? "copy-on-write" : "copy", thread_count,
             stalls[kSaves / 2], costs[kSaves / 2], costs.front(), costs.back());
}

}  // namespace

int main() {
  barrier = reinterpret_cast<pthread_barrier_t*>(map(MAP_SHARED, sizeof *barrier));
  pthread_barrierattr_t shared{};
  ::pthread_barrierattr_init(&shared);
  ::pthread_barrierattr_setpshared(&shared, PTHREAD_PROCESS_SHARED);
  ::pthread_barrier_init(barrier, &shared, kWorkers);
  std::size_t worker = 0;
  while (worker + 1 < kWorkers && ::fork() == 0) ++worker;

  state = map(MAP_PRIVATE, kStateBytes + kBlockBytes);
  state += -reinterpret_cast<std::uintptr_t>(state) % kBlockBytes;
  ::madvise(state, kStateBytes, MADV_HUGEPAGE);
  sweep(1);
  saved = map(MAP_SHARED | MAP_POPULATE, kStateBytes);
  struct sigaction action {};
  action.sa_sigaction = on_fault;
  action.sa_flags = SA_SIGINFO;
  ::sigaction(SIGSEGV, &action, nullptr);

  for (const std::size_t steps : {1, 50}) {
    for (const std::size_t threads : {1, 2, 4}) compare(worker == 0, steps, false, threads);
    for (const std::size_t threads : {0, 3}) compare(worker == 0, steps, true, threads);
  }
  ::wait(nullptr);
}
