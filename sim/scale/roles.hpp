// What each role costs a machine of a large fleet, whose rounds take half a second.
#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace polder::sim {

// In and out, each second.
struct Rate {
  double messages = 0;
  double bytes = 0;
};

// Of the busiest machine in a role.
struct RoleCost {
  Rate all;
  std::map<std::string, Rate> by_kind;
};

// By root, leader, deputy, keeper, member and spare. A machine has the first that fits it.
using RoleCosts = std::map<std::string, RoleCost>;

struct RoleReport {
  RoleCosts loading;   // while all machines tell each other of the inputs that they read
  RoleCosts stepping;  // with a save of each pod
  RoleCosts waiting;   // for one pod, in a round of the job
  RoleCosts
      recovering;  // in the three seconds after the silent crash of a leader, by the new roles
};

RoleReport measure_roles(std::size_t machines, std::uint64_t seed);
void print(const RoleReport& report);

}  // namespace polder::sim
