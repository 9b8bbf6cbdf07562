// Named values that a part of Polder keeps in a machine's record, and gets back in the next plan.
// The protocol only carries them. docs/formats.md lists the names.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "model/ids.hpp"

namespace polder {

struct NamedEntry {
  std::uint64_t version = 0;  // grows through all runs of a job
  std::string value;

  auto operator<=>(const NamedEntry&) const = default;
  POLDER_FIELDS(version, value)
};

using NamedEntries = std::map<std::string, NamedEntry>;

inline void take_newer(NamedEntries& entries, const NamedEntries& others) {
  for (const auto& [name, other] : others) {
    if (NamedEntry& entry = entries[name]; other > entry) entry = other;
  }
}

}  // namespace polder
