// What a state says of its structures. The format outlives a release: see "Hot starts" in
// docs/flood-structures.md.
#pragma once

#include "input/scenario.hpp"

namespace flood {

std::string describe_nodes(const Scenario& scenario, std::span<const NodeRecord> records);

// For those of the scenario's structures that the text knows. Nothing if it is damaged.
std::optional<std::vector<NodeRecord>> nodes_in(const std::string& text, const Scenario& scenario);

}  // namespace flood
