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

}  // namespace flood
