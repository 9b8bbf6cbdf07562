// `--collect` may first be given at a resume, or once the job has finished. Until then, agents post
// their notices in the scratch folder.
#pragma once

#include "cli/remote/transport/order.hpp"

namespace polder::remote {

// Also the visits of runs that collected another folder. Throws std::system_error.
void move_deferred_notices(const Order& order, JobId job, const std::filesystem::path& inbox);

}  // namespace polder::remote
