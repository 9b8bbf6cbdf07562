// Python finds a module by searching for it, so another version of it may have another path.
#pragma once

#include <filesystem>
#include <vector>

#include "files/inputs/code/processes.hpp"
#include "files/inputs/ledger/ledger.hpp"

namespace polder::inputs {

inline const std::string kLibrary = "library ";

bool is_module(std::string_view name);
bool is_archive_of_modules(std::string_view name);
bool are_namesakes(const std::string& module, const std::string& other);

// The loader takes one library of a name, from whichever folder it finds it in.
std::optional<std::string> library_name(const std::filesystem::path& path);
// The first file of that name in LD_LIBRARY_PATH.
std::optional<std::filesystem::path> find_library(const std::filesystem::path& file);

// Of those in which Python searches, the ones that are given by absolute paths.
std::vector<std::filesystem::path> folders_of_modules(const std::vector<std::string>& program);

// The folder that a script's links lead to, if it has any. For native code, LD_LIBRARY_PATH.
std::string place_of(const std::string& name, const Record& record);

// Where to read a script that is new to the job. If a link to its folder has been switched, that
// is beside the scripts that the job has read.
std::string source_of(const Ledger& ledger, const std::string& script);

// A digest of what decides the search today: the program's path, PYTHONPATH, and where the links
// to its scripts lead.
std::uint64_t search_path_of(const std::vector<std::string>& program);

// The script or native module in the ledger that `name`, which is not, would be imported in place
// of.
std::optional<std::string> find_shadowed(const Ledger& ledger, const std::string& name,
                                         std::uint64_t digest, std::uint64_t search_path,
                                         const Process& reader);

}  // namespace polder::inputs
