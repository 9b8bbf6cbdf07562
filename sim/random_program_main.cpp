// The simulator's random programs, as a real program for `polder run`.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <filesystem>
#include <random>
#include <thread>

#include "model/errors.hpp"
#include "polder/polder.hpp"
#include "program/generator.hpp"
#include "program/player.hpp"

int main(int argc, char** argv) try {
  using namespace polder;
  CLI::App app("Runs a random program, and fails if any read differs from a serial interpreter's");
  std::uint64_t seed = 0;
  std::uint64_t supersteps = 20;
  std::uint32_t pause_ms = 0;
  std::string gate;
  std::string expected_shape;
  sim::Features features;
  app.add_option("seed", seed)->required();
  app.add_option("--supersteps", supersteps, "About how many the job runs")->capture_default_str();
  app.add_option("--pause-ms", pause_ms, "Sleep in each superstep, so that faults can land");
  app.add_option("--crawl-until", gate, "Sleep ten times as long until this file exists");
  app.add_option("--expected-output", expected_shape, "Only print what a job of this shape must");
  app.add_flag("--observe", features.observes, "Observe values that differ in every execution");
  app.add_flag("--relayout", features.relayouts, "Change the arrays' layouts now and then");
  app.add_flag("--fetch", features.fetches,
               "Use fetches, ghosts, periodic halos and all collectives");
  app.add_option("--store", features.store, "Write arrays to this Zarr store now and then");
  bool lists_stored = false;
  app.add_flag("--list-stored", lists_stored, "As the expected output, list the store's cells");
  CLI11_PARSE(app, argc, argv);

  if (!expected_shape.empty()) {
    const sim::Script script =
        sim::random_script(seed, Shape::parse(expected_shape), supersteps, features);
    if (lists_stored) {
      for (const auto& [name, cells] : script.stored)
        fmt::print("{} {}\n", name, fmt::join(cells, " "));
    } else {
      for (const std::string& line : script.lines) fmt::print("{}\n", line);
    }
    return 0;
  }
  Job job;
  const Shape shape{{job.shape().begin(), job.shape().end()}};
  std::mt19937_64 noise(std::random_device{}());
  sim::play(job, sim::random_script(seed, shape, supersteps, features), std::ref(noise), [&] {
    const bool crawls = !gate.empty() && !std::filesystem::exists(gate);
    std::this_thread::sleep_for(std::chrono::milliseconds(pause_ms) * (crawls ? 10 : 1));
  });
} catch (const std::exception& error) {
  fmt::print(stderr, "polder-random-program: {}\n", error.what());
  return 1;
}
