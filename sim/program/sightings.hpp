// Stands between a script's tokens and the values that its workers really observe.
#pragma once

#include <functional>

#include "polder/job.hpp"
#include "program/script.hpp"

namespace polder::sim {

// Each worker notes what it finds where the interpreter has a token. If all notes on each token
// agree in the end, the run is the interpreter's, given the values that won.
class Sightings {
 public:
  // `look` never returns the same twice.
  Sightings(Job& job, const Script& script, std::function<Bits()> look);

  // `step` is null outside all loops, where nothing can be noted.
  void observe(const op::Observe& observe, const Step* step);
  std::vector<Bits> in_place_of_tokens(std::vector<Bits> values) const;
  std::vector<Bits> note(std::vector<Bits> seen, const std::vector<Bits>& expected,
                         const Step* step) const;  // returns `seen` with the tokens put back
  void reconcile(const Step& step) const;

 private:
  struct Sighting {
    Bits token;
    Bits value;
  };

  Job& job_;
  const Script& script_;
  std::function<Bits()> look_;
  List<Sighting> own_;
  List<Sighting> all_;
  Sighting last_{};  // that this worker observed
};

}  // namespace polder::sim
