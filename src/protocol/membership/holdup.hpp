// A job goes at the pace of the machine that the others wait for. This finds it, and says whether
// another machine would do better in its place. See journal/who-is-waited-for.md.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "protocol/messages/figures.hpp"

namespace polder {

std::string_view name_of(Cause cause);

// Among machines that wait for each other. Of several, a slow one comes first, and then the worst.
std::optional<Holdup> find_holdup(std::span<const MachineFigures> machines);

// Whether that machine is slower in any way than most others, even if nobody waits for it just now.
bool is_slower(std::span<const MachineFigures> machines, std::size_t machine);

// A shorter round trip is never held against a link.
inline constexpr float kLongRoundTripSeconds = 0.01F;

}  // namespace polder
