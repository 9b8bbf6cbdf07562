// Failure domains that are wider than a host. See journal/racks-and-networks.md.
#pragma once

#include <span>

#include "cli/remote/fleet.hpp"

namespace polder::remote {

// Slots are dealt around the pods, so each pod then gets a share of each rack.
void group_by_rack(std::span<Host> hosts);

// The first slots found the control store, so it brings those of other racks forward.
void spread_founders(Fleet& fleet);

// Whether each pod can have three domains.
bool protects_each_pod(const Fleet& fleet, std::size_t pods);

// Otherwise the other racks' machines would hold more than their share of the copies.
bool has_no_rack_of_most(const Fleet& fleet);

}  // namespace polder::remote
