#pragma once

#include <filesystem>

#include "core/problem.hpp"

namespace flood {

// A save has readings only by their places in the scenario. Where nothing else shows that those are
// unchanged, the tables that the job has written to this folder must. Throws InputError.
void require_earlier_names(const Problem& problem, const std::filesystem::path& folder);

}  // namespace flood
