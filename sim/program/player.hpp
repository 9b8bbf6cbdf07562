// Plays one worker's part of a script through the public API, and fails the job at the first read
// that differs.
#pragma once

#include <functional>

#include "program/script.hpp"

namespace polder {
class Job;
class Port;
}  // namespace polder

namespace polder::sim {

// `look` gives what the program observes, and `pace` is called at the start of each superstep.
void play(Job& job, const Script& script, const std::function<Bits()>& look,
          const std::function<void()>& pace);

// As a whole simulated process.
void play(Port& port, const Script& script, const std::function<Bits()>& look);

}  // namespace polder::sim
