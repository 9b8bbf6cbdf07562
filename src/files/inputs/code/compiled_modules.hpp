// Files from which Python takes a module without a look at its `.py` file.
#pragma once

#include <string>

namespace polder::inputs {

bool is_bytecode_without_source(const std::string& name);
bool is_unchecked_bytecode(const std::string& name);  // as of `--invalidation-mode unchecked-hash`

}  // namespace polder::inputs
