// Which pods deal with which. Leaders form a tree under pod 0, and pods a ring for their files.
#pragma once

#include <set>
#include <vector>

#include "model/shape.hpp"

namespace polder {

// The parent first, if there is one.
std::vector<Pod> tree_neighbours(Pod pod, const Shape& shape);
bool is_in_branch(Pod pod, Pod branch);
int tree_height(const Shape& shape);  // in hops

// The pods that all members of a pod know: itself, and its neighbours in the ring and in the tree.
std::set<Pod> surroundings(Pod pod, const Shape& shape);

// The pods that some leader in the branch must hear of: its surroundings, and its groups below the
// job level.
std::set<Pod> concerns_of_branch(Pod branch, const Shape& shape);

}  // namespace polder
