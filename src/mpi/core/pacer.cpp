#include "mpi/core/pacer.hpp"

#include <algorithm>
#include <cstring>
#include <utility>

#include "mpi/core/host.hpp"

namespace polder::mpi {
namespace {

constexpr std::uint64_t kCyclesOfLongWork = 1'000'000;  // a boundary or two
constexpr unsigned kMostCountToJudge = 256;
constexpr std::size_t kMostHistories = 4096;
constexpr int kBitsOfEvent = 8;

// The readings differ in a replay. They must not linger in a register, on the stack or in freed
// memory, from where a program might send them as padding.
void subtract_from_now(std::uint64_t& cycles) {
  asm volatile(
      "rdtsc; shl $32, %%rdx; or %%rdx, %%rax; sub %0, %%rax; mov %%rax, %0;"
      "xor %%eax, %%eax; xor %%edx, %%edx"
      : "+m"(cycles)
      :
      : "rax", "rdx", "cc");
}

}  // namespace

void Pacer::note(std::uint64_t event) {
  history_ = history_ << kBitsOfEvent | event * 0x9e3779b97f4a7c15 >> (64 - kBitsOfEvent);
}

bool Pacer::is_long_work_next() const {
  const auto found = work_after_.find(history_);
  return found != work_after_.end() && found->second.is_long;
}

void Pacer::begin_work() {
  if (work_after_.size() > kMostHistories) {
    for (auto& [history, work] : work_after_) ::explicit_bzero(&work.cycles, sizeof work.cycles);
    work_after_.clear();
  }
  under_way_ = &work_after_[history_];
  subtract_from_now(under_way_->cycles);  // doing that twice adds the time between
}

void Pacer::end_work() {
  Work* const work = std::exchange(under_way_, nullptr);
  if (work == nullptr) return;
  subtract_from_now(work->cycles);
  if (++work->count < work->count_to_judge) return;
  const gate::Comparison comparison{&work->cycles, work->count * kCyclesOfLongWork};
  *work = {.count_to_judge = std::min(2 * work->count, kMostCountToJudge),
           .is_long = ask_host(gate::Request::kCompare, &comparison) != 0};
}

}  // namespace polder::mpi
