// Files from which Python takes a module without a look at its `.py` file. These read the file.
#pragma once

#include <string>

namespace polder::inputs {

bool is_bytecode_without_source(const std::string& name);
bool is_unchecked_bytecode(const std::string& name);  // as of `--invalidation-mode unchecked-hash`
bool is_zip_with_modules(const std::string& name);

}  // namespace polder::inputs
