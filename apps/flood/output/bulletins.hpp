#pragma once

#include <filesystem>
#include <memory>

#include "core/results.hpp"
#include "input/scenario.hpp"

namespace flood {

// The tables grow in `folder` itself, and the rasters go to a folder inside it.
std::unique_ptr<Bulletins> open_bulletins(const Scenario& scenario,
                                          const std::filesystem::path& folder, std::uint64_t job);

}  // namespace flood
