// Hands a machine's quarantine to the agent that a launcher starts in an automatic resume. A disk
// that cannot keep it is no error here: the next save finds that out.
#pragma once

#include <filesystem>

#include "protocol/membership/quarantine.hpp"

namespace polder {

void keep_quarantine(const std::filesystem::path& folder, const Quarantine& quarantine);
Quarantine recall_quarantine(const std::filesystem::path& folder);

}  // namespace polder
