#pragma once

#include "input/scenario.hpp"

namespace flood {

struct Member {
  std::string name;  // fit for a folder
  double weight = 1;
  std::vector<Setting> settings;

  std::filesystem::path folder(const std::filesystem::path& out) const {
    return out / "members" / name;
  }
};

// Reads the table of docs/flood-ensembles.md. Each member's settings begin with the `common` ones.
// Throws InputError, with a line for each mistake.
std::vector<Member> read_members(const std::filesystem::path& table,
                                 const std::vector<Setting>& common);

// The first member's scenario, with the files of all. Throws InputError if any has a mistake, or if
// their results could not be combined.
Scenario read_scenarios(const std::filesystem::path& file, std::span<const Member> members);

}  // namespace flood
