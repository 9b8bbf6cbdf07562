// Usage: drawn_reader SEED PODS POD_SIZE STEPS [FOLDER GATE...]
// Without a folder it prints the serial result. A gate is a step that waits for the file of that
// name.
#include <fmt/core.h>

#include <filesystem>
#include <thread>

#include "drawn_reads.hpp"

int main(int argc, char** argv) {
  const std::vector<std::string> words(argv + 1, argv + argc);
  const polder::testing::DrawnReads drawn(std::stoull(words.at(0)), std::stoi(words.at(1)),
                                          std::stoi(words.at(2)), std::stoi(words.at(3)));
  if (words.size() == 4) {
    fmt::print("{}\n", drawn.oracle());
    return 0;
  }
  polder::Job job;
  drawn.run(job, [&](polder::Index step) {
    const std::string gate = std::to_string(step);
    if (std::find(words.begin() + 5, words.end(), gate) == words.end()) return;
    fmt::print(stderr, "rank {} is at gate {}.\n", job.rank(), gate);
    while (!exists(std::filesystem::path(words[4]) / gate))
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
  });
}
