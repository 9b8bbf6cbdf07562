// Rank 1 goes wrong in superstep 3: bungler crashes|overflows|waits|overruns GATE_FILE
// With "all crash", all do so at once.
// One that waits does so until the file is there, and leaves its process id in GATE_FILE.pid.
#include <unistd.h>

#include <fstream>
#include <thread>

#include "polder/polder.hpp"

int* volatile nowhere = nullptr;

[[gnu::noinline]] void read_the_gauge(volatile int* gauge) { *gauge = 1; }

// NOLINTNEXTLINE(misc-no-recursion)
[[gnu::noinline]] int follow_the_river(int reach) {
  volatile int bed[64] = {reach};
  return reach < 0 ? 0 : follow_the_river(bed[0] + 1) + bed[1];
}

[[gnu::noinline]] void wait_at_the_gate(const std::string& gate) {
  std::ofstream(gate + ".pid") << ::getpid() << '\n';
  while (!std::filesystem::exists(gate)) std::this_thread::sleep_for(std::chrono::milliseconds(10));
}

[[gnu::noinline]] void fill_a_row(float* row, polder::Index length) {
  for (polder::Index at = 0; at < length; ++at) row[at] = 1;
}

int main(int, char** words) {
  const std::string_view mistake = words[1];
  polder::Job job;
  const auto water = job.array<float>("water", {48, 21}, {polder::halo(1)});
  const auto total = job.state<std::int64_t>("total");
  for (auto& step : job.supersteps(6)) {
    const bool errs = job.rank() == 1 && step.number() == 3;
    if ((errs && mistake == "crashes") || mistake == "all crash") read_the_gauge(nowhere);
    if (errs && mistake == "overflows") follow_the_river(0);
    if (errs && mistake == "waits") wait_at_the_gate(words[2]);
    const auto next = step.number() % 2 == 1 ? step.write(water) : step.update(water);
    const polder::Box<2> tile = next.tile();
    for (polder::Index row = tile.begin[0]; row < tile.end[0]; ++row)
      fill_a_row(next.row(row), tile.extent(1) + (errs && mistake == "overruns" ? 1 : 0));
    step.sum(total, std::int64_t{1});
  }
  if (job.rank() == 0) job.print("done");
}
