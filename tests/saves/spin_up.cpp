// The program of command-of-0.3.0.tar.xz, which left its first loop by `break` when it was saved.
#include <cstdlib>

#include "polder/polder.hpp"

int main() {
  polder::Job job;
  const auto total = job.state<std::int64_t>("total");
  for (auto& step : job.supersteps()) {
    if (step.number() < 3) continue;
    if (std::system("echo settled > note.txt") != 0) job.fail("no note");
    step.end_loop();
  }
  for (auto& step : job.supersteps(500)) step.set(total, step.get(total) + 1);
  job.print(std::to_string(job.get(total)));
}
