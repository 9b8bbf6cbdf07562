#include "fortran/free_watch.hpp"

#include <malloc.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <mutex>
#include <set>

#include "fortran/program.hpp"

namespace polder::fortran {
namespace {

constexpr std::uintptr_t kStretchBytes = 256;
constexpr std::uintptr_t kCounts = 1 << 14;

struct Watches {
  std::mutex mutex;
  std::set<std::pair<std::uintptr_t, FreeWatch*>> all;
  // By stretch of memory, so that threads free their temporaries without the lock.
  std::array<std::atomic<int>, kCounts> counts{};

  std::atomic<int>& count_at(std::uintptr_t address) {
    return counts[address / kStretchBytes % kCounts];
  }

  bool may_lie_in(std::uintptr_t start, std::uintptr_t end) {
    if (end - start > kStretchBytes * kCounts / 16) return true;
    for (std::uintptr_t at = start - start % kStretchBytes; at < end; at += kStretchBytes) {
      if (count_at(at) > 0) return true;
    }
    return false;
  }
};

// The program may free memory as it exits.
Watches& watches() {
  static auto* const kForEver = new Watches;
  return *kForEver;
}

}  // namespace

FreeWatch::FreeWatch(const void* byte) : address_(reinterpret_cast<std::uintptr_t>(byte)) {
  static std::once_flag once;
  std::call_once(once, [] {
    redirect_calls("malloc", reinterpret_cast<void*>(&allocate));
    redirect_calls("free", reinterpret_cast<void*>(&free));
    redirect_calls("realloc", reinterpret_cast<void*>(&reallocate));
  });
  const std::lock_guard lock(watches().mutex);
  watches().all.emplace(address_, this);
  ++watches().count_at(address_);
}

FreeWatch::~FreeWatch() {
  const std::lock_guard lock(watches().mutex);
  watches().all.erase({address_, this});
  --watches().count_at(address_);
}

void FreeWatch::note_end_of(void* block) {
  const auto start = reinterpret_cast<std::uintptr_t>(block);
  const std::uintptr_t end = start + ::malloc_usable_size(block);
  if (!watches().may_lie_in(start, end)) return;
  const std::lock_guard lock(watches().mutex);
  const auto& all = watches().all;
  for (auto one = all.lower_bound({start, nullptr}); one != all.end() && one->first < end; ++one)
    one->second->is_freed_ = true;
}

// Of two variables of one size, each may get the other's place.
void FreeWatch::note_birth_of(void* block, std::size_t bytes) {
  const auto start = reinterpret_cast<std::uintptr_t>(block);
  if (bytes == 0 || watches().count_at(start) == 0) return;
  const std::lock_guard lock(watches().mutex);
  std::vector<FreeWatch*> fitting;
  for (const auto& [address, watch] : watches().all) {
    if (watch->is_freed_ && watch->size_ == bytes) fitting.push_back(watch);
  }
  const bool is_clear = std::ranges::all_of(
      fitting, [&](const FreeWatch* watch) { return watch->address_ == start; });
  for (FreeWatch* const watch : fitting) {
    if (is_clear) watch->is_freed_ = false;
    if (!is_clear && fitting.size() > 1) watch->size_ = 0;
  }
}

void* FreeWatch::allocate(std::size_t bytes) {
  void* const block = std::malloc(bytes);
  note_birth_of(block, bytes);
  return block;
}

void FreeWatch::free(void* block) {
  note_end_of(block);
  std::free(block);
}

void* FreeWatch::reallocate(void* block, std::size_t bytes) {
  note_end_of(block);
  return std::realloc(block, bytes);
}

}  // namespace polder::fortran
