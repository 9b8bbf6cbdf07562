#pragma once

#include "core/structure_plans.hpp"

namespace flood {

// Its steady flow is the least of what the inlet lets in and what the barrel carries.
struct Capacity {
  double inlet = 0;        // m3/s
  double conductance = 0;  // the barrel's squared flow for each metre of fall
};

// For water that stands `head` above its floor at the inlet.
Capacity capacity_of(const Culvert& culvert, double head);

}  // namespace flood
