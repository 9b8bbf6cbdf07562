#pragma once

#include <CLI/CLI.hpp>

#include "polder/local_path.hpp"

namespace polder {

// Call it once all options have been added. One is a path if its help says DIR, FILE or PATH.
inline void refuse_addresses_as_paths(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    const std::string type = option->get_type_name();
    if (type != "DIR" && type != "FILE" && type != "PATH") continue;
    option->transform(CLI::Validator(refusal_of_address, ""));  // so it comes before other checks
  }
  for (CLI::App* inner : command.get_subcommands({})) refuse_addresses_as_paths(*inner);
}

}  // namespace polder
