// Runs until it is stopped. With SHOWS_A_GAUGE it gains its first `get`, and ends.
#include "polder/polder.hpp"

int main() {
  polder::Job job;
  const auto cells = job.array<std::int64_t>("cells", {64});
  for (auto& step : job.supersteps()) {
#ifdef SHOWS_A_GAUGE
    for (polder::Index at = 0; at < 64; ++at) {
      if (step.get(cells, at) != step.number()) job.fail("a wrong cell");
    }
    if (step.number() % 5 == 4) step.end_loop();
#endif
    const auto tile = step.update(cells);
    for (auto at = tile.tile().begin[0]; at < tile.tile().end[0]; ++at) tile(at) += 1;
  }
}
