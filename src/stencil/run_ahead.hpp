// What a team steps while it waits for an exchange: pyramids of later legs, each on the top
// of the one before.
//
//                 /  leg 3  \                 ^ steps
//             /      leg 2      \             |
//         /    the present leg      \         |
//
// Each stands only on cells that the team is sure to hold in that leg, wherever the cuts go. So it
// is part of that leg's own pyramid, and nothing that is sent or saved depends on how far it got.
#pragma once

#include <deque>
#include <optional>

#include "stencil/schedule.hpp"
#include "stencil/threads.hpp"
#include "stencil/zones.hpp"

namespace polder::stencil {

// As much of a leg as a team has given its threads.
struct Pyramid {
  Leg leg;
  Box3 prepared;  // the cells, by the rules
  std::vector<Box3> stirred;
  Box3 base;
  Frustum shape;  // on that
};

struct Growth {
  std::size_t pyramid = 0;
  Box3 base;  // which covers the old one
  Frustum shape;
};

// The next small piece of work, from the earliest leg that has any. The first pyramid is the
// present leg's, and is whole. That leg ends with the box `next`.
std::optional<Growth> next_growth(const Grid& grid, const ReachMap& map,
                                  const std::deque<Pyramid>& pyramids, const Box3& next,
                                  Index creep);

// While it lives, a thread that has nothing else to do calls `find_work`, until that returns false.
class IdleWork : private Task {
 public:
  IdleWork(Threads& threads, std::function<bool()> find_work)
      : Task(std::numeric_limits<Priority>::max()),
        threads_(threads),
        find_work_(std::move(find_work)) {
    threads.add(std::array<Task*, 1>{this});
  }
  ~IdleWork() override { threads_.withdraw(*this); }

 private:
  bool do_a_portion() override { return find_work_(); }

  Threads& threads_;
  std::function<bool()> find_work_;
};

}  // namespace polder::stencil
