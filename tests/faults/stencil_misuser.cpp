// All traffic is declared, and rank 7 makes the named mistake: stencil_misuser MISTAKE
#include <cstdlib>

#include "polder/polder.hpp"

int main(int, char** words) {
  using namespace polder;
  Job job;
  const std::string mistake = job.rank() == 7 ? words[1] : "";
  const auto cells =
      job.array<int>("cells", {600}, {halo(mistake == "halo" ? 2 : 1), Access::kClosed});
  const auto total = job.state<int>("total");
  for (auto& epoch : job.supersteps(1)) {
    for (auto& step : epoch.pod().supersteps(mistake == "loop" ? 30 : 60)) {
      step.update(cells);
      if (step.number() == 30 && mistake == "collective") step.sum(total, 1);
      if (step.number() == 30 && mistake == "abort") std::abort();
    }
  }
}
