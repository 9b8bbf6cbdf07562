// Even work that is mostly sleep, so that a host's load changes it little, until a file `go`
// exists: plodder GATE_FILE [RANK_WITH_MORE_WORK]
#include <filesystem>
#include <thread>

#include "polder/polder.hpp"

int main(int count, char** words) {
  polder::Job job;
  const bool has_more = count > 2 && job.rank() == std::stoi(words[2]);
  const auto total = job.state<std::int64_t>("total");
  for (auto& step : job.supersteps(4000)) {
    if (!std::filesystem::exists(words[1]))
      std::this_thread::sleep_for(std::chrono::milliseconds(has_more ? 800 : 80));
    step.sum(total, step.rank() == 0 ? step.get(total) + 1 : 0);
  }
  if (job.rank() == 0) job.print("digest " + std::to_string(job.get(total)));
}
