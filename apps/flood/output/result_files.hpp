#pragma once

#include <filesystem>
#include <memory>

#include "core/results.hpp"
#include "input/scenario.hpp"

namespace flood {

// Holds the results so far, inside the folder of the final ones.
inline constexpr const char* kSoFarFolder = "so_far";

// Writes the tables, rasters and map of docs/flood.md. Nothing shows in the folder before a
// draft is published, and then each file shows whole. The folder loses its mark then, unless that
// is `job`'s and the scenario has a live file.
std::unique_ptr<Results> open_result_files(const Scenario& scenario,
                                           const std::filesystem::path& folder,
                                           Stage stage = Stage::kFinal,
                                           std::optional<std::uint64_t> job = {});

// Moves an earlier forecast's files into a folder of their own, so that none passes for this one's.
// The final results remove that folder.
void set_results_aside(const Scenario& scenario, const std::filesystem::path& folder);

// Throws InputError if results in that folder would take the place of a file that the run reads.
void refuse_to_replace_inputs(const Scenario& scenario, const std::filesystem::path& folder);

}  // namespace flood
