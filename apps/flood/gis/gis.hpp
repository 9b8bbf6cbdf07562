#pragma once

#include <filesystem>
#include <memory>

#include "core/results.hpp"
#include "input/scenario.hpp"

namespace flood {

// All of input/ and output/. They need GDAL, which takes longer to load than a worker takes to
// recover, so they live in a module that a synthetic run without results never opens.
struct Gis {
  Scenario (*read_scenario)(const ScenarioSource& source);
  std::string (*check_scenario)(const ScenarioSource& source, int threads);

  // Call it before the forecast, so that a folder which cannot be written fails at once.
  void (*prepare_folder)(const std::filesystem::path& folder);

  // Call it before a new forecast.
  void (*refuse_to_replace_inputs)(const Scenario& scenario, const std::filesystem::path& folder);

  // The scenario must outlive the results.
  std::unique_ptr<Results> (*open_result_files)(const Scenario& scenario,
                                                const std::filesystem::path& folder, Stage stage,
                                                std::optional<std::uint64_t> job);
  std::unique_ptr<Bulletins> (*open_bulletins)(const Scenario& scenario,
                                               const std::filesystem::path& folder,
                                               std::uint64_t job);

  StoreFiles (*describe_frames)(const Scenario& scenario, Index frame, double time,
                                const std::string& zarray, bool is_described);
  std::string (*pack_chunk)(std::span<const float> values);
  void (*unpack_chunk)(std::string_view bytes, std::span<float> values);

  void (*require_earlier_names)(const Problem& problem, const std::filesystem::path& folder);
};

// Loads the module at the first call. Throws InputError if it or GDAL is not installed.
const Gis& gis();

}  // namespace flood
