// The space of a save that holds the job's inputs. It outlives a release: see docs/formats.md.
#pragma once

#include "files/inputs/files/contents.hpp"
#include "files/inputs/files/names.hpp"
#include "files/inputs/ledger/ledger.hpp"
#include "model/snapshot.hpp"

namespace polder::inputs {

struct SavedLedger {
  std::uint64_t edition = 0;  // of the program
  std::uint64_t run = 0;
  std::map<std::uint64_t, std::string> copies;  // by digest
  Ledger ledger;
};

Chain save_ledger(std::uint64_t edition, std::uint64_t run, const Ledger& ledger,
                  const Contents& contents);
SavedLedger load_ledger(const Chain& chain, const Names& names);  // throws Malformed

}  // namespace polder::inputs
