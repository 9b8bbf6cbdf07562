// What a pod would lose with a silent machine. It must keep its base, and any save that it may have
// *promised*: counted, or announced to the root as a line. Any other save is not worth a wait.
#pragma once

#include "protocol/context.hpp"

namespace polder {

// The saves that a pod may need, and who is known to have them.
struct Inventory {
  Save base;
  std::vector<Stock> stock;
  std::vector<Member> unheard;  // may have the images that no machine of the view is known to have
  std::optional<Save> lent;     // as in the orders
};

// An image that the suspect may have. It is safe if one of `sureties` lives, or if one of
// `witnesses` says that it has the image.
struct Stake {
  Holding image;
  std::vector<Member> sureties;
  std::vector<Member> witnesses;  // the sureties too
};

std::vector<Stake> stakes_in(MachineId suspect, const Inventory& inventory, const Context& context,
                             Pod pod);

}  // namespace polder
