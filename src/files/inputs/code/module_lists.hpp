// Python finds modules by listing folders, and a program may go on without one that is not there.
// So the ledger holds which modules and folders were in each folder of modules, as parts.
#pragma once

#include "files/inputs/ledger/ledger.hpp"

namespace polder::inputs {

inline const std::string kModulesIn = "the modules in ";

// None for a folder that has no module, or is too large.
std::optional<Record> list_modules(const std::string& folder);

// Whether the module, or the package that it stands for, was missing when its folder was listed.
bool has_appeared(const Ledger& ledger, const std::string& module);

// A module that the job has read, and that a listing of this folder would no longer find.
std::optional<std::string> find_vanished(const Ledger& ledger, const std::string& folder);

// A module that the job has read, and of which a namesake has appeared in this folder.
std::optional<std::string> find_namesake(const Ledger& ledger, const std::string& folder);

}  // namespace polder::inputs
