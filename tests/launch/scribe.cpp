// Prints a line and writes files in every superstep, and crawls until a test lets it finish:
// scribe GATE_FILE
#include <fstream>
#include <thread>

#include "polder/polder.hpp"

int main(int, char** words) {
  polder::Job job;
  const auto total = job.state<std::int64_t>("total");
  const std::string rank = std::to_string(job.rank());
  const std::filesystem::path folder = "results/" + rank;
  std::filesystem::create_directories(folder);
  for (auto& epoch : job.supersteps(300)) {
    if (!std::filesystem::exists(words[1])) {
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
    }
    const std::int64_t step = epoch.get(total);
    const std::string name = std::to_string(step);
    std::ofstream(folder / name) << std::string(step % 20 ? 1 : 400'000, 'x') << name;
    if (job.rank() == 0) std::ofstream("results/latest") << name;
    if (job.rank() == 0) epoch.print(name);
    epoch.sum(total, job.rank() == 0 ? step + 1 : 0);
  }
  std::ofstream("results/final-" + rank) << job.get(total);
}
