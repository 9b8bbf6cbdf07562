// Compares what workers wrote by themselves, as with printf, in a run with rollbacks and in runs
// without. A rollback repeats such lines, so neither their order nor their count matters.
#pragma once

#include <optional>
#include <span>

#include "agent/drill/own_output.hpp"

namespace polder {

using OwnOutput = std::vector<OwnLine>;

// In words, a line that only `forced` has or lacks. What differs among the `calm` runs, such as a
// timing, is not compared: a number if the rest of its line is the same, and otherwise the line.
std::optional<std::string> difference(std::span<const OwnOutput> calm, const OwnOutput& forced);

}  // namespace polder
