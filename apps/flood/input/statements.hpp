// A later release may ask how to read a file where an earlier one did not. A saved forecast must
// resume once its scenario has the answer.
#pragma once

#include <toml++/toml.h>

#include <string>
#include <vector>

namespace flood {

// The texts that a scenario may have had before such statements were added, after its own.
std::vector<std::string> texts_with_fewer_statements(const toml::table& scenario);

}  // namespace flood
