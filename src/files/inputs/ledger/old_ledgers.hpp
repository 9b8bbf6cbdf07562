// Turns the ledgers of inputs that 0.2.0 and 0.3.0 wrote into today's.
#pragma once

#include <string_view>

#include "files/inputs/files/names.hpp"
#include "files/inputs/ledger/saved_ledger.hpp"

namespace polder::migration {

// The space of a save of 0.2.0, which has no mark. Throws Malformed.
inputs::SavedLedger load_unmarked_ledger(std::string_view space, const inputs::Names& names);

// 0.3.0 had one record for an argument's absence, and one for its presence.
void upgrade_arguments(inputs::Ledger& ledger);

}  // namespace polder::migration
