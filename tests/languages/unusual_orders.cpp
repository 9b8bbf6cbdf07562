// Programs that use the interface in a rare but valid order. See test_unusual_orders.py.
#include <unistd.h>

#include <array>
#include <cstdio>
#include <fstream>
#include <thread>

#include "polder/polder.hpp"
#include "polder/stencil.hpp"

namespace {

using namespace polder;

void listen_in_a_thread(Job& job, const char* note) {
  std::array<int, 2> ends{};
  if (::pipe(ends.data()) != 0) return;
  std::FILE* const input = ::fdopen(ends[0], "r");
  const std::jthread listener([&] { std::fgetc(input); });
  for (auto& step : job.supersteps(8)) {
    if (step.rank() == 0) std::ofstream(note) << "begun";
  }
  ::close(ends[1]);
  if (job.rank() == 0) job.print("done");
}

void declare_after_early_arrival(Job& job) {
  const auto table = job.array<long>("table", {60}, {.access = Access::kOpenOnDemand});
  for (auto& step : job.once()) {
    if (step.rank() == 0) step.put(table, 59, 7L);
    if (step.rank() < 3) step.arrive();
  }
  Stencil<2> grid(job, "grid", {60, 60}, 1);
  for (const char* name : {"first", "second"})
    grid.constant<long>(name, [](const Box<2>&, const FieldView<long, 2>&) {});
  if (job.rank() == 0) job.print(std::to_string(job.get(table, 59)));
}

void reject_a_trial(Job& job, const char* gate) {
  Stencil<2> grid(job, "grid", {600, 600}, 1);
  const auto count = grid.field<long>("count");
  for (auto& step : job.once()) grid.keep(step);
  grid.advance(600, [&](const Slice<2>& slice) {
    if (::access(gate, F_OK) != 0) ::usleep(static_cast<useconds_t>(slice.box().size()));
    slice.set(count, [now = slice.read(count)](Index y, Index x) { return now(y, x) + 1; });
  });
  for (auto& step : job.once()) {
    (void)grid.own(step).read(count);
    grid.revert(step);
    for (Index y = 5; y < 600 && step.rank() == 0; y += 20) {
      for (Index x = 5; x < 600; x += 20) step.add(count, {y, x}, 1L);
    }
    step.wait();
  }
  if (job.rank() == 0) job.print(std::to_string(job.get(count, {5, 5})));
}

}  // namespace

int main(int, char** words) {
  Job job;
  const std::string_view what = words[1];
  if (what == "listen") listen_in_a_thread(job, words[2]);
  if (what == "declare") declare_after_early_arrival(job);
  if (what == "reject") reject_a_trial(job, words[2]);
}
