#include "ensemble/ensemble.hpp"

#include <fmt/format.h>

#include <regex>

#include "ensemble/gauges.hpp"
#include "ensemble/rasters.hpp"
#include "output/map.hpp"
#include "output/staging.hpp"

namespace flood {
namespace {

namespace fs = std::filesystem;

// In percent.
constexpr std::array kProbabilityClasses{
    ColourClass{0, Colour::hex(0xfde79a)},  ColourClass{10, Colour::hex(0xfdc45c)},
    ColourClass{25, Colour::hex(0xf9943b)}, ColourClass{50, Colour::hex(0xec5a2a)},
    ColourClass{75, Colour::hex(0xc42326)}, ColourClass{90, Colour::hex(0x850b28)}};

}  // namespace

void clear_combined_results(const Ensemble& ensemble) {
  static const std::regex combined(
      R"((probability_[\d.]+m|greatest_depth|earliest_arrival)\.tif|(gauges|warnings)\.csv|ensemble\.nc|map\.png)");
  prepare_folder(ensemble.out);
  std::vector<fs::path> files(fs::directory_iterator(ensemble.out), fs::directory_iterator{});
  std::erase_if(files, [](const fs::path& file) {
    return !std::regex_match(file.filename().string(), combined);
  });
  for (const fs::path& file : files) {
    for (const fs::path& input : ensemble.scenario.files) {
      if (std::error_code missing; fs::equivalent(file, input, missing)) refuse_to_replace(input);
    }
  }
  for (const fs::path& file : files) {
    remove_side_files(file);
    fs::remove(file);
  }
}

void combine_results(const Ensemble& ensemble) {
  const Staging staging(ensemble.out, new_draft_number());
  staging.create([](const fs::path&) {});
  staging.contribute(0, [&] {
    const Overview overview = write_rasters(ensemble, staging.path());
    std::vector<GaugeLevels> gauges = read_gauges(ensemble);
    for (const auto& [name, text] : gauge_tables(ensemble, gauges))
      write_file(staging.path() / name, text);
    gauges.resize(std::min(gauges.size(), kChartedGauges));
    write_file(staging.path() / "map.png",
               draw_map(ensemble.scenario,
                        {overview, ensemble.scenario.problem.duration,
                         fmt::format("{} members", ensemble.members.size()), "at 50% or more",
                         fmt::format("Chance of {} m of water (%)", ensemble.depths[0]),
                         kProbabilityClasses, std::move(gauges)}));
  });
  if (!staging.publish(1)) refuse_removed_draft();
}

}  // namespace flood
