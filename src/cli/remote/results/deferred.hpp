// `--collect` may first be given at a resume, or once the job has finished. Until then, agents post
// their notices in the scratch folder.
#pragma once

#include "cli/remote/transport/order.hpp"

namespace polder::remote {

// As Instructions::inboxes. It is of this user and host alone.
std::filesystem::path deferred_inboxes(const Order& order);

// Throws std::system_error.
void move_deferred_notices(const Order& order, JobId job, const std::filesystem::path& inbox);

}  // namespace polder::remote
