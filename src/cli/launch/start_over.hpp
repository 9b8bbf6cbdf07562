// What --start-over may discard, and that it acts once. Only for a launcher.
#pragma once

#include <functional>

#include "cli/launch/run_options.hpp"

namespace polder {

// Slurm runs a script again when it requeues it. The flag then spares the job that it has begun.
void spare_job_of_this_allocation(RunOptions& options);

// The id of the job that the flag begins, which is kept for such a requeue.
JobId name_new_job(const RunOptions& options);

// The archive's job, if this command may resume it or find it finished.
std::optional<JobId> archived_job(const RunOptions& options);

// Two jobs may have the same words. So this throws UsageError if the archive has the save of
// another --dir that still exists, and the command would discard it, or resume it from another
// folder. What it returns gives the archive back, for a run that is refused.
std::function<void()> claim_archive(const RunOptions& options);

}  // namespace polder
