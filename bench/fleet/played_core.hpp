// A core whose speed changes in spells, and that is paused now and then.
#pragma once

#include <vector>

#include "options.hpp"

namespace bench::fleet {

class PlayedCore {
 public:
  PlayedCore(const Options& options, int machine);

  double time_after(double start, double work) const;
  double work_between(double start, double end) const;

 private:
  struct Spell {
    double end = 0;
    double speed = 0;
  };

  std::vector<Spell>::const_iterator spell_at(double time) const;

  std::vector<Spell> spells_;
};

}  // namespace bench::fleet
