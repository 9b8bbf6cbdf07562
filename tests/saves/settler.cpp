// The program of the save in python-cd084d8, in C++. That save lies in its second loop.
#include "polder/polder.hpp"

int main() {
  polder::Job job;
  const auto residual = job.state<double>("residual");
  const auto total = job.state<std::int64_t>("total");
  const bool found = [&] {
    for (auto& step : job.supersteps(50)) {
      step.sum(residual, 3.0 - static_cast<double>(step.number()));
      step.wait();
      if (step.get(residual) <= 0) return true;
    }
    return false;
  }();
  for (auto& step : job.supersteps(400)) step.set(total, step.get(total) + (found ? 1 : 1000));
  job.print(std::to_string(job.get(total)));
}
