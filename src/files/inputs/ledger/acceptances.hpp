// The versions that have been accepted in place of those in the job's save. They go into every
// machine's record, so that the next plan tells them to hosts which were away and have no log.
#pragma once

#include "files/inputs/ledger/saved_ledger.hpp"
#include "protocol/messages/entries.hpp"

namespace polder::inputs {

inline const std::string kAcceptedEntry = "inputs.accepted";

class Acceptances {
 public:
  void inherit(const NamedEntries& of_plan);
  void note_save(const SavedLedger& resumed_from);
  Ledger inherited() const;  // after that save

  // None if it is the same as before.
  std::optional<NamedEntry> new_entry(const Ledger& now);

 private:
  NamedEntry inherited_;
  std::string value_;
  std::optional<std::uint64_t> saved_in_;
  std::map<std::string, std::uint64_t> saved_digests_;
};

}  // namespace polder::inputs
