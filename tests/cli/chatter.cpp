// Prints numbered lines: chatter SUPERSTEPS LINES WIDTH [stderr]
// With the last word, every rank writes its own to standard error instead.
#include <iostream>

#include "polder/polder.hpp"

int main(int count, char** words) {
  polder::Job job;
  const std::uint64_t lines = std::stoull(words[2]);
  const std::string padding = std::string(1, ' ').append(std::stoull(words[3]), 'x');
  for (auto& epoch : job.supersteps(std::stoll(words[1]))) {
    for (std::uint64_t line = 0; line < lines; ++line) {
      const std::string text = std::to_string(epoch.number() * lines + line) + padding;
      if (count > 4) {
        std::cerr << std::to_string(job.rank()) + ":" + text + "\n";
      } else if (job.rank() == 0) {
        epoch.print(text);
      }
    }
  }
}
