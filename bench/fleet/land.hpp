// Where the work lies: seas in bands with dear canyons, rivers, and showers that drift east.
#pragma once

#include <vector>

#include "model/boxes.hpp"
#include "options.hpp"

namespace bench::fleet {

using polder::Box3;

class Land {
 public:
  explicit Land(const Options& options) : options_(options) { go_to(0); }

  void go_to(Index step);

  // For one step: as it is, and as the rules' `cost` guesses it.
  double work_in(const Box3& box) const { return sum(work_, box); }
  double guess_in(const Box3& box) const { return sum(guess_, box); }
  double moving_in(const Box3& box) const { return sum(moving_, box); }
  bool is_deep_in(const Box3& box) const { return sum(deep_, box) > 1; }

 private:
  using Table = std::vector<double>;  // of summed areas, in pixels

  double sum(const Table& table, const Box3& box) const;

  const Options& options_;
  Index period_ = -1;
  Table work_;
  Table guess_;
  Table moving_;
  Table deep_;
};

}  // namespace bench::fleet
