// Checks halos that are small at first, and then too large for round buffers.
#include "polder/polder.hpp"

int main() {
  using namespace polder;
  Job job;
  const auto total = job.state<int>("total");
  for (const Index width : {1, 200'000}) {
    const auto cells = job.array<Index>("cells of halo " + std::to_string(width), {1'800'000},
                                        {halo(width), Access::kClosed});
    const Box<1> own = job.tile(cells);
    const Index probe = job.rank() == 0 ? own.end[0] + width - 1 : own.begin[0] - width;
    for (auto& step : job.supersteps(20)) {
      if (step.number() > 0 && step.read(cells)(probe) != probe + step.number() - 1) return 1;
      const auto next = step.overwrite(cells);
      for (Index at = own.begin[0]; at < own.end[0]; ++at) next(at) = at + step.number();
      if (step.number() % 5 == 0) step.sum(total, 1);
      if (step.number() == 19 && job.rank() == 0) step.print("right at " + std::to_string(width));
    }
  }
}
