#pragma once

#include <filesystem>
#include <optional>

#include "input/scenario.hpp"

namespace flood {

// The command line of polder-flood, and of polder-flood-serial.
struct Options {
  std::filesystem::path scenario;
  std::string synthetic;
  Index cells = 0;
  Index steps = 0;
  std::uint64_t seed = 0;
  std::filesystem::path out;     // empty if no results are wanted
  std::filesystem::path repeat;  // an earlier run's record of its forcing, or empty
  std::vector<Setting> settings;
  bool no_rasters = false;
  std::optional<Index> exchange_every;
  std::string instruction_set;  // empty for the widest
  bool is_of_0_4 = false;       // as in ScenarioSource. The save tells, and no flag
};

// Throws InputError. Returns nothing if it has printed the help, or done all of --check.
std::optional<Options> parse_options(int argc, char** argv);

// From the values of --set. Throws InputError.
std::vector<Setting> settings_of(const std::vector<std::string>& texts);

int usable_cores();  // for a process that is no worker of a job

// Reads or makes the scenario, and selects the instruction set. Throws InputError.
Scenario set_up(const Options& options);

}  // namespace flood
