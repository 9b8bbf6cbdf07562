// The program in the README of the last release, which must keep working as it stands.
#include <polder/polder.hpp>

int main() {
  polder::Job job;
  const auto visits = job.array<std::int64_t>("visits", {1'000'000});
  const auto total = job.state<std::int64_t>("total");

  for (auto& epoch : job.supersteps(10)) {            // all workers meet after each of these
    for (auto& step : epoch.pod().supersteps(100)) {  // only one pod meets after each of these
      step.add(visits, step.number() * 9973, 1);      // any index, whoever owns it
    }
  }
  for (auto& step : job.once()) step.sum(total, step.get(visits, 0));
  if (job.rank() == 0) job.print(std::to_string(job.get(total)));
}
