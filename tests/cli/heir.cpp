// Counts aloud up to 60, and stands at 35 while a gate is there: heir GATE_FILE
// Beside a file `heir`, it stands for a changed program that takes the save over.
#include <filesystem>
#include <thread>

#include "polder/polder.hpp"

int main(int, char** words) {
  polder::Job job;
  const bool is_heir = std::filesystem::exists("heir");
  const bool has_taken_over = is_heir && job.take_over("only in the old program");
  const auto count = job.state<std::int64_t>("count");
  if (!is_heir) job.state<int>("only in the old program");
  if (has_taken_over) job.inherit(count);
  for (auto& step : job.supersteps()) {
    while (step.get(count) == 35 && std::filesystem::exists(words[1])) {
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
    if (step.rank() == 0) step.print(std::to_string(step.get(count)));
    step.set(count, step.get(count) + 1);
    if (step.get(count) == 60) break;
  }
}
