// Carries workers' traces from the cause log into the job's record, and from there back to workers.
#pragma once

#include "model/traces.hpp"
#include "protocol/observations/cause_log.hpp"

namespace polder {

NamedEntries trace_entries_of(const CauseLog& log);
Traces traces_among(const NamedEntries& entries);

}  // namespace polder
