// polder-flood-serial: the same forecast by a plain loop, with no runtime and no vectors.
#include <fmt/format.h>

#include "core/digest.hpp"
#include "core/serial.hpp"
#include "gis/gis.hpp"
#include "options.hpp"

int main(int argc, char** argv) try {
  using namespace flood;
  const std::optional<Options> options = parse_options(argc, argv);
  if (!options) return 0;
  const Scenario scenario = set_up(*options);
  std::unique_ptr<Results> results;
  if (!options->out.empty()) {
    gis().prepare_folder(options->out);
    gis().refuse_to_replace_inputs(scenario, options->out);
    results = gis().open_result_files(scenario, options->out, Stage::kFinal, std::nullopt);
  }
  const Summary summary = run_serial(scenario.problem, results.get());
  fmt::print("{}\n{}\n", size_line(scenario.problem, summary.steps), digest_line(summary.digest));
} catch (const std::exception& error) {
  fmt::print(stderr, "polder-flood-serial: {}\n", error.what());
  return 1;
}
