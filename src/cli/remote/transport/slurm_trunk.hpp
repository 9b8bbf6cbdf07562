// `polder slurm-trunk`: starts one Slurm step with a porter on each node of a block, and puts each
// caller through to its node's. Like any trunk, it begins with the first call and ends with the
// last. See journal/one-step-for-a-block.md.
#pragma once

#include <span>

#include "cli/remote/hosts.hpp"
#include "cli/remote/transport/routes.hpp"

namespace polder::remote {

// The block's nodes are alike, as for polder_over_slurm.
Route route_to_porter(const std::string& trunk, std::span<const Host> block, const Host& node);

// Standard input is the socket at which callers wait.
int run_slurm_trunk(const std::string& block);

}  // namespace polder::remote
