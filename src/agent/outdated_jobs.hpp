// Whether what a job had read is still the same. If not, and the job has finished or has no save,
// the same command is another job, as when a feed has brought the next day's rain.
#pragma once

#include "agent/output/reporter.hpp"
#include "protocol/agent_options.hpp"
#include "protocol/messages/records.hpp"

namespace polder {

// These add the job of that record to `self.outdated`, if it is. They block.
void mark_own_job_if_outdated(Volunteer& self, const AgentOptions& options, Reporter& reporter);
void mark_archived_job_if_outdated(Volunteer& self, const AgentOptions& options,
                                   Reporter& reporter);

// As in Volunteer.
bool has_nothing_to_accept(const DiskRecord& record, const AgentOptions& options);

}  // namespace polder
