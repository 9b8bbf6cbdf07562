#include "os/ipc/shared_table.hpp"

#include <linux/futex.h>
#include <sched.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>

#include <climits>

namespace polder {
namespace {

// The rest of the word counts wake-ups, so that nobody sleeps through one.
constexpr std::uint32_t kSomebodySleeps = 1;

void futex(std::atomic<std::uint32_t>& word, int operation, std::uint32_t value) {
  ::syscall(SYS_futex, &word, operation, value, nullptr, nullptr, 0);
}

}  // namespace

std::unique_ptr<SharedTable> SharedTable::create(Range<Rank> ranks) {
  // An agent may have several seats, and the tables of stopped workers linger for a moment.
  Descriptor file = make_sparse_file("polder-table", 1.0 / 64);
  const Mapping mapping(file.get());
  lay(mapping.at(0, mapping.size()), ranks);
  Descriptor bell(checked(::eventfd(0, EFD_CLOEXEC), "cannot make a workers' bell"));
  return std::make_unique<SharedTable>(std::move(file), std::move(bell));
}

SharedTable::SharedTable(Descriptor file, Descriptor bell)
    : Mapping(file.get()), Table(at(0, size())), file_(std::move(file)), bell_(std::move(bell)) {}

void SharedTable::spin(const Condition& is_done, Time until) {
  while (!is_done() && Time::clock::now() < until) ::sched_yield();
}

void SharedTable::await(Counter& counter, const Condition& is_done) {
  while (!is_done()) {
    const std::uint32_t word = counter.sleepers |= kSomebodySleeps;
    if (!is_done()) futex(counter.sleepers, FUTEX_WAIT, word);
  }
}

void SharedTable::wake(Counter& counter) {
  if ((counter.sleepers & kSomebodySleeps) == 0) return;
  ++counter.sleepers;
  futex(counter.sleepers, FUTEX_WAKE, INT_MAX);
}

void SharedTable::ring() { ::eventfd_write(bell_.get(), 1); }

}  // namespace polder
