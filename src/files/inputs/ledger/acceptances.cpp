#include "files/inputs/ledger/acceptances.hpp"

#include "model/codec.hpp"

namespace polder::inputs {

void Acceptances::inherit(const NamedEntries& of_plan) {
  if (of_plan.contains(kAcceptedEntry)) inherited_ = of_plan.at(kAcceptedEntry);
  value_ = inherited_.value;
}

void Acceptances::note_save(const SavedLedger& resumed_from) {
  saved_in_ = resumed_from.run;
  for (const auto& [name, record] : resumed_from.ledger) saved_digests_[name] = record.digest;
}

Ledger Acceptances::inherited() const {
  Ledger all = inherited_.value.empty() ? Ledger() : decode<Ledger>(inherited_.value);
  std::erase_if(all, [&](const auto& one) { return one.second.accepted_in <= saved_in_; });
  return all;
}

std::optional<NamedEntry> Acceptances::new_entry(const Ledger& now) {
  if (!saved_in_) return std::nullopt;
  Ledger accepted;
  for (const auto& [name, digest] : saved_digests_) {
    const auto known = now.find(name);
    if (known == now.end() || known->second.accepted_in <= saved_in_) continue;
    if (known->second.digest != digest || known->second.kind == Record::Kind::kState)
      accepted.insert(*known);
  }
  const std::string value = accepted.empty() ? "" : encode(accepted).header;
  if (std::exchange(value_, value) == value) return std::nullopt;
  // Within a run it only grows, so the machine that has heard the most has the highest version.
  return NamedEntry{inherited_.version + 1 + value.size(), value};
}

}  // namespace polder::inputs
