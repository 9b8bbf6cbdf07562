// What an MPI program has read, which cannot declare its inputs. Nothing is held against a running
// job, since it may wait for a file to change. But a job that has finished was another job, if a
// file is now none of the versions that it read.
#pragma once

#include "files/inputs/ledger/ledger.hpp"

namespace polder::inputs {

// Followed by a name. The numbers of its record's parts are the versions.
inline const std::string kVersionsOf = "what the program reads of ";
inline const std::string kVersionsOfStandardInput = kVersionsOf + "its standard input";

std::optional<std::uint64_t> version_of(const std::string& name);  // none unless it is a file
bool has_other_version(const Ledger& ledger, const std::string& versions);

}  // namespace polder::inputs
