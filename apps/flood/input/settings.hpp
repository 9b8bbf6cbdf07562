#pragma once

#include <toml++/toml.h>

#include "input/scenario.hpp"

namespace flood {

// In the order in which to apply them, so that none undoes one that says more closely what it is
// for.
std::vector<Setting> widest_first(std::vector<Setting> settings);

// Edits a scenario as docs/flood-ensembles.md says. The new values have the setting's place as the
// path of their source. Throws InputError.
void apply(const Setting& setting, toml::table& scenario);

// toml++ recurses for each part of a dotted key, with no limit. Throws InputError.
void refuse_deep_keys(std::string_view line, std::string_view place);

}  // namespace flood
