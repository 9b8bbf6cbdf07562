#pragma once

#include <filesystem>
#include <memory>

#include "core/results.hpp"
#include "input/scenario.hpp"

namespace flood {

// Writes the tables, rasters and map of docs/flood.md. Nothing shows in the folder before a
// draft is published, and then each file shows whole.
std::unique_ptr<Results> open_result_files(const Scenario& scenario,
                                           const std::filesystem::path& folder);

}  // namespace flood
