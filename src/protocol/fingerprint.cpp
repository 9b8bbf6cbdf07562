#include "protocol/fingerprint.hpp"

#include <fmt/core.h>

#include "model/codec.hpp"
#include "model/operations.hpp"

namespace polder {

Fingerprint without_code(Fingerprint fingerprint) {
  std::erase_if(fingerprint, [](const auto& fact) {
    return fact.first == kProgramFact || fact.first.starts_with(kScriptFact);
  });
  return fingerprint;
}

Fingerprint without_settings(Fingerprint fingerprint) {
  std::erase_if(fingerprint,
                [](const auto& fact) { return fact.first.starts_with(kSettingsFact); });
  return fingerprint;
}

Fingerprint without_files(Fingerprint fingerprint) {
  std::erase_if(fingerprint, [](const auto& fact) {
    return fact.first.starts_with(kScriptFact) || fact.first.starts_with(kSettingsFact);
  });
  return fingerprint;
}

std::optional<std::string> difference(const Fingerprint& before, const Fingerprint& now) {
  for (const auto& [name, value] : now) {
    const auto old = before.find(name);
    if (old == before.end() && name == kGroupingFact) continue;
    if (old == before.end() || old->second != value) {
      return fmt::format("its {} changed from '{}' to '{}'", name,
                         old == before.end() ? "" : old->second, value);
    }
  }
  return std::nullopt;
}

std::uint64_t digest_of_facts(const Fingerprint& fingerprint) {
  return digest_of(bytes_in(encode(fingerprint).header)).front();
}

std::uint64_t edition_of(const Fingerprint& fingerprint) {
  Fingerprint facts = without_settings(fingerprint);
  facts.erase(kGroupingFact);
  return digest_of_facts(facts);
}

}  // namespace polder
