#include "protocol/fingerprint.hpp"

#include <fmt/core.h>

#include "model/codec.hpp"
#include "model/operations.hpp"

namespace polder {

std::optional<std::string> file_of_fact(std::string_view fact) {
  if (fact.ends_with(kInAnOption)) fact.remove_suffix(kInAnOption.size());
  for (const std::string_view prefix : {kScriptFact, kSettingsFact}) {
    if (fact.starts_with(prefix)) return std::string(fact.substr(prefix.size()));
  }
  return std::nullopt;
}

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
    if (old == before.end() && (name == kGroupingFact || name.ends_with(kInAnOption))) continue;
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
  std::erase_if(facts, [](const auto& fact) { return fact.first.ends_with(kInAnOption); });
  return digest_of_facts(facts);
}

}  // namespace polder
