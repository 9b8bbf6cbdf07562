// What a pod remembers of its symptoms, and for how long.
#pragma once

#include "protocol/messages/records.hpp"

namespace polder {

// Unlike a position's ordinal, this is the same whether or not a save has followed the last round.
std::uint64_t place_of(const Position& position);

// With no times if there has been none.
Casualty casualty_at(const PodView& view, Symptom symptom, std::uint64_t place);

void remember(Casualty casualty, PodView& view);
void forget_casualties_before(const Save& base, PodView& view);

// Whether a rollback to `base` would repeat a superstep that has been ended as hung: at that
// address, if one is given.
bool has_hung_since(const Save& base, const PodView& view, const std::string& address = "");

}  // namespace polder
