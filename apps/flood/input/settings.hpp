#pragma once

#include <toml++/toml.h>

#include "input/scenario.hpp"

namespace flood {

// Edits a scenario as docs/flood-ensembles.md says. The new values have the setting's place as the
// path of their source. Throws InputError.
void apply(const Setting& setting, toml::table& scenario);

}  // namespace flood
