// A fleet in virtual time, which says how much of it a stencil would use. See bench/README.md.
#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "fleet.hpp"

int main(int argc, char** argv) {
  bench::fleet::Options options;
  bool traces = false;
  CLI::App app("Plays a fleet in virtual time, with the stencil library's schedule and planners.");
  app.option_defaults()->always_capture_default()->take_last();
  const auto add = [&](const char* name, auto& value, const char* help = "") {
    return app.add_option(name, value, help)->check(CLI::NonNegativeNumber);
  };
  const auto add_positive = [&](const char* name, auto& value, const char* help = "") {
    add(name, value, help)->check(CLI::PositiveNumber);
  };
  add("--seed", options.seed);
  add_positive("--machines", options.machines);
  add_positive("--pod", options.pod, "machines in each");
  add_positive("--ranks", options.ranks, "on each machine");
  add_positive("--cells", options.cells, "along each side");
  add_positive("--steps", options.steps);
  add_positive("--reach", options.reach, "of the rules");
  add_positive("--period", options.period, "steps between collectives of the whole job");
  app.add_flag("--reviews", options.reviews, "take those as reviews inside one advance");
  app.add_flag("!--no-cost", options.gives_cost, "the rules do not say what a cell costs");
  app.add_flag("!--no-reach-map", options.gives_reach_map, "nor where the kernel reads far");
  add_positive("--exchange-every", options.exchange_every);
  app.add_flag("--wet", options.is_wet, "all cells cost the same");
  add_positive("--deep-cost", options.deep_cost, "of a cell in a canyon");
  add_positive("--guessed-deep-cost", options.guessed_deep_cost, "the same, as the rules say it");
  add_positive("--sea-cost", options.sea_cost, "of other cells of the sea");
  add_positive("--guessed-sea-cost", options.guessed_sea_cost, "the same, as the rules say it");
  add("--drift", options.drift, "of the showers, in cells a step");
  add_positive("--fastest", options.fastest_ns, "ns for a cell on the fastest machine");
  add_positive("--slowest", options.slowest_ns, "the same on the slowest");
  add("--laggards", options.laggards, "the share of machines that take twice as long again");
  add_positive("--slowdown", options.slowdown, "of each machine, for half of the time");
  add_positive("--spell", options.spell, "mean seconds between its changes");
  add("--pauses", options.pauses, "of 200 ms, in a second among all machines");
  add("--halo-ns", options.halo_ns, "more for a moving cell that is sent");
  add("--resting-halo-ns", options.resting_halo_ns, "for any cell that is sent, at each end");
  add("--move-ns", options.move_ns, "for a cell that a machine comes to hold");
  add("--keep-ns", options.keep_ns, "for a moving cell, after each period");
  add("--save", options.save, "seconds for which a save holds up a machine");
  add("--save-every", options.save_every, "seconds");
  add("--crashes", options.crashes);
  add("--gap", options.gap, "seconds for each crash");
  app.add_flag("--in-every-pod", options.in_every_pod, "a crash takes one machine of each");
  add("--restart", options.restart, "seconds from a crash until its replay begins");
  app.add_flag("--trace", traces, "print the balance after each superstep");
  CLI11_PARSE(app, argc, argv);
  if (options.machines % options.pod != 0)
    return app.exit(CLI::ValidationError("--machines must be a multiple of --pod"));
  fmt::print("{}\n", bench::fleet::play(options, traces));
}
