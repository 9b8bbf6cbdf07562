#include "protocol/observations/trace_entries.hpp"

namespace polder {
namespace {

constexpr std::string_view kPrefix = "trace.";

}  // namespace

NamedEntries trace_entries_of(const CauseLog& log) {
  NamedEntries entries;
  for (const auto& [pod, causes] : log.pods) {
    for (const auto& [ordinal, at] : causes.observed) {
      at.values.for_each([&](Rank, std::string_view value) {
        for (const auto& [name, text] : traces_in(value))
          take_newer(entries, {{std::string(kPrefix) + name, {.value = text}}});
      });
    }
  }
  return entries;
}

Traces traces_among(const NamedEntries& entries) {
  Traces traces;
  for (const auto& [name, entry] : entries) {
    if (name.starts_with(kPrefix)) traces[name.substr(kPrefix.size())] = entry.value;
  }
  return traces;
}

}  // namespace polder
